# Which rerun of the benchmark table to publish

The table was measured again after the last fault fixes. The 32-core VMs share their hosts with other
tenants, and the time that their processors waited for the host ranged from 16 to 1,495 s for each round.

| Attempt | Result |
|---|---|
| First, on 50f1b31 | The host was busy in two rounds. In one, a peer fell so far behind on the mixed workload that 650 deletes found no file. Their infinite p99 broke a one-off report script, which lost the small-file, 500 saves/s and stream results. Large new files reached 764 to 941 MB/s natively, 781 to 1,009 through S3, and 825 to 1,088 on MinIO. |
| Second, on ea043ec | No request failed. It is published whole. The rows at 100 saves/s, the known hash and the space come from the first. |

Native saves of large new files had been 0.92x MinIO, and were now 0.79x. A save by hash had gained one
linearizable read for each miss, so the old and the new build ran alternately, on a busy host.

| Build | Large new files, MB/s | Small saves/s with 512 clients |
|---|---|---|
| 00f84b0 | 1,193 1,090 1,165 709 1,012 | 9,899 13,792 14,712 18,160 14,006 |
| ef9ab23 | 1,288 878 952 1,019 671 | 4,558 6,014 20,133 19,361 18,402 |

The new median for large files is 13% lower, but inside the old range. These runs neither show a
regression nor exclude one of that size.
