# Behind nginx, one client got another's response

**Found by** a model's review with nginx and boto3.

**Symptom.** The first HeadObject of a native file of 20 GiB ended with a closed connection, and another client's HeadObject of an absent key got
200 with that size.

**Cause.** While it computed an MD5, the node sent `100 Continue` every 20 s, so that the SDK's read would not time out. nginx takes that for the
final response. A response to `HEAD` has no body, so nginx returned the connection to its pool with the real response still to come.

**Fix.** The request waits in silence. After a timeout, the retry resumes the hash at the stored offset, as it did before.

**Cost.** An SDK now gives up if all its attempts together are shorter than the hashing: about 150 GB for boto3's five attempts of 60 s, by
an estimate from 0.5 GB/s. The next call continues. An answer without the MD5 was rejected, because rclone then compares only sizes.

**Audit.** Two interim responses remain, and a client asks for both: the 100 for `Expect`, and the 102 for the hop-by-hop `X-Heartbeat-Interval`.

**Test.** `TestSlowHeadSendsNoInterimResponse`. It replaces a test that required the two 100s.
