# Acknowledging an S3 duplicate without its body

## Problem

awscli and boto3 send `Expect: 100-continue` and wait, so an early 200 saves the whole transfer.
aws-sdk-go-v2 sends the same header but does not wait. net/http closes the connection after an early
response; the unread bytes turn the close into a reset, and the SDK reports a failed write for an
object that was saved. Only `User-Agent` distinguishes the two kinds of client.

## Options

aws-sdk-go-v2 without retries, HTTP/1.1 on loopback, a 6 MiB duplicate; three alternating runs of 50
requests on a loaded 2-core VM.

| Option | Failed requests | KiB that the server read per request |
|---|---|---|
| Respond, then close | 21, 27, 27 | 2, 2, 86 |
| **Respond, flush, then discard input until the client closes** | 0, 0, 0 | 3,203, 3,168, 3,282 |

The first plan was a list of user agents that wait. It was dropped before it was built: botocore
waits for only 1 s, so behind another upload's claim it becomes a sending client too. The chosen
option needs no such list. A client that waits sends nothing, and one that does not wait stops when
it has read the response.

## Bodies that are always read

| Request | Reason |
|---|---|
| Under 64 KiB | An early response costs a new TCP and TLS handshake. The threshold is an estimate, not a measured optimum. |
| `aws-chunked` | The Go SDK fails if its trailer was not computed. |
| With `Content-MD5` | The MD5 becomes the ETag. |
| Token without the `link` grant | A hash must not act as a password. |

A CRC that accompanies a skipped body cannot be verified. It is not stored, because SDKs would fail
every download of an object with a wrong stored checksum. Only UploadPart echoes it, because clients
copy that value into the completion.
