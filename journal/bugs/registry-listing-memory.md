# The registry's listings held memory outside the budget

**Found by:** a model's review of the code; reproduced by the test below.

**Symptom:** A page of referrers, up to 4 MiB, and a page of `image ls`, with any number of tags, reserved about 4 kB while they
were sent.

**Cause:** Only the current manifest or repository was reserved, and not the accumulated response.

**Fix:** The lists of referrers, tags and images reserve their pages. A page of images ends after the repository with which it
reaches 16 MiB. The catalog is bounded by 1,000 names.

**Cost:** Under memory pressure these lists wait or get 429.

**Tests:** `TestListOfReferrersReservesItsMemory`, `TestListOfImagesReservesTheMemoryOfEachRepository`
