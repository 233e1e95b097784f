# Two regressions of the tail

## Problem

On 32 cores, [4c4bd64](link-first-measurements.md) had a read p99 of 6.9 ms against the release's 5.4. Far beyond the headline rate, its
p99 of new saves was 832 ms against 655.

## Reads

The regression does not appear on 8 cores. Two builds ran at once there, each with 8 clients on four cores; the medians of eight runs:

| Builds | p99 in ms |
|---|---|
| ad0dd7d and 97a00de | 5.45 and 5.30 |
| 97a00de, and the same with locations looked up without witnesses (5e0fcd9) | 5.54 and 5.59 |
| ad0dd7d and 96fca60 | 6.07 and 5.03 |

Our guess, the witnesses of the index lookup, was thus wrong. On 32 cores, 807152f still has the regression, but only near saturation:

| Build | Clients | Reads/s | p99 in ms |
|---|---|---|---|
| ad0dd7d, on another VM | 64 | 25,999; 30,179; 30,915 | 7.1; 5.2; 5.1 |
| 807152f | 64 | 31,979; 33,107; 33,284 | 7.8; 6.8; 5.6 |
| 58cac07, on another VM | 64 | 32,937; 33,011; 32,527 | 7.4; 7.5; 8.4 |
| 807152f | 52 | 32,355; 32,574; 31,671 | 4.3; 4.5; 4.2 |

With 52 clients, it has both a higher rate and a lower p99 than the release with 64. Twelve more clients add no reads, and only queue. The slow reads
are spread over the whole run, so a cold cache is not the cause. We have not identified the saturated resource. The one namespace leader is the likeliest.

## The headline

The regression under overload did not repeat. Two of its three original rounds had an overloaded host. The p99 of new saves in ms:

| Load | ad0dd7d | Newer build |
|---|---|---|
| 8 cores, 600 saves/s; 97a00de | 725; 712; 687; 655; 724; 605 | 780; 504; 608; 628; 485; 718 |
| 32 cores, 1,400 saves/s; 807152f | 447; 334; 461 | 351; 317; 581 |

On 8 cores, removing a suspect never helped. The median of five runs was 602 ms unchanged, 645 with 16 times the memory for requests, 679 without the limit
on unsent bytes, and 724 without witnesses.

Just above the headline rate, however, 807152f is [slower than the release](roofline.md#every-run) in all three rounds, at 700 saves/s. Those
trials followed an overloaded one on the same cluster. On new clusters, with two runs for each, the difference is absent:

| Build | p99 of new saves at 700/s, in ms |
|---|---|
| ad0dd7d | 153; 81; 56; 48; 102; 66 |
| 97a00de | 47; 43; 89; 61; 67; 87 |
| 58cac07 | 47; 33; 92; 27; 85; 69 |
| 58cac07 with a timer slack of 1 µs | 79; 56; 63; 160; 78; 56 |

The default timer slack is thus not the cause. We do not know whether the difference was noise or an effect of the preceding overload.
