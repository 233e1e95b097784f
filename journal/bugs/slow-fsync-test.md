# A test of two sites was flaky, and missed its defect

`TestSaveWaitsForAReplicaInASecondSite` delayed each fsync in the other sites by 4 s. It failed 6 of 120 runs with
"too few hosts succeeded (2 required); context canceled".

A log of the fsyncs showed the cause. The first blob of a host takes two, of the directory and of the data. The offer times out
after 1 s, and the ordinary write follows. If that chose the offer's three hosts again, it waited for a third fsync, until 12 s.
Its timeout of 10 s came at 11 s. The product was right, so the delay is now 3 s. Two fsyncs still outlast all hedges.
The test then passed 400 of 400 runs.

To check that the test was as strict as before, we removed `IsSufficient` from `runSeal`. The test passed 4 of 4 runs, and 3 of 4
with the old delay. With two or more hosts in each other site, the hedges rarely choose a second host of the coordinator's site.
The added topology `abcaaa` leaves them no other choice, and fails 4 of 4 runs without `IsSufficient`, at both sizes.
