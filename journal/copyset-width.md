# Copyset width

[Placement groups](placement-groups.md) have since replaced these copysets, and their benchmark.

A host's blobs have their second replicas on a bounded set of partners. More partners repair it
faster, but more pairs of hosts then lose data if they fail together. The goal is a 9 TB host in ten
minutes.

`BenchmarkCopysetWidth` fills 400 hosts of 9 TB in three zones evenly over the production copysets,
and computes the expected result of losing each. It assumes 2% permanent, independent failures per
host and year, three minutes of detection, and 100 MB/s per source. These figures are modeled.

| Width | Copy time in minutes | Years between losses | Expected MB lost per year | Host pairs that share data |
|---|---|---|---|---|
| 4 | 372 | 2,168 | 454 | 1% |
| 16 | 94 | 2,113 | 127 | 5% |
| 64 | 23 | 1,928 | 39 | 17% |
| 128 | 11.7 | 1,731 | 24 | 33% |
| **192** | 7.8 | 1,573 | 19 | 49% |
| 256 | 5.9 | 1,445 | 16 | 65% |
| all | 5.6 | 1,428 | 16 | 67% |

With two replicas, a narrow set barely reduces the frequency of loss: fewer partners are exposed for
proportionally longer. Only the detection time counts against width. The first guess, 128, misses the
goal; 192 is the narrowest width tried whose copy time meets it. Detection adds three minutes.

Correlated failures are outside the model. The last column is the probability that two simultaneous
permanent failures lose data. Within one zone it is zero.
