# Scale measurements

## The question that one VM leaves

Eight nodes on one 32-core VM reach 57% of the design peak and 28,000 batched saves a second. They
share one disk, one kernel and the cores with the load generator. That cannot show whether throughput
per host holds from 8 to 64 hosts, whether 128 cores hold the peak, nor how fast many disks repair one.
