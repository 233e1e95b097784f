# The image of a client that disconnected counted twice

- **Found by:** A model's independent test of registry clients. The release of disk format 3 behaves the same.
- **Symptom:** A client disconnected in the last request for a manifest or a blob, and its retry skipped that after a `HEAD`. The complete
  image also counted as an upload for 24 hours, and a quota refused layers that fit.
- **Cause:** The write had committed, but the disconnect canceled the removal of the upload marks or of the chunks.
- **Fix:** Those steps, and the link that precedes them, ignore the cancellation.
- **Failed attempt:** The commit of the manifest could still be canceled at first, and then applied without an answer.
- **Also:** A canceled save of the claim on an immutable tag applied too, and each retry got 503 for a minute. It has the same fix.
- **Limit:** After a node's crash between the steps, the bytes still count until they expire.
- **Tests:** `disconnect_test.go` in `api/oci`
