# The client misjudged the progress of requests

**Found by:** a model's independent test of the clients.

**Symptoms:** One request that a proxy swallowed hung a command without limit. A `put` that waited for another upload failed if
one endpoint was down. On a link of 4 Mbit/s, `put -r` and `get -r` failed while bytes moved.

**Cause:** A successful probe on another connection counted as progress, but the bytes of batches and responses did not. Probes
time out on a congested link, which caused hedges and cancellations. The failures of hedges, even the client's own cancellations,
ended a request whose other attempts were healthy.

**Fix:** Progress is measured on the request's connection, on Linux including acknowledged bytes. Probes count only for waits for
a claim or a scan. A silent request gets a new connection, also to the same endpoint. Each false suspicion doubles the silence
that the next needs. A batch that exceeds the server's 2 minutes is divided.

**Cost:** A key's lifetime assumes 8 KiB/s instead of 64, so the results of a full batch stay for 6 minutes instead of 2.5. A
batch that a ready node leaves unanswered for `RetryTimeout` now fails.

**Tests:** `client/progress_test.go`.

**Regression:** A second test found that `backup restore` hung, since it now requests a retention preview. A silent preview is
therefore repeated (`TestLostPreviewRequestIsRepeated`). [Scans and waits](lost-scan-request-hung.md) needed heartbeats.
