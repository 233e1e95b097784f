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
| From s3cmd, or the Java or .NET SDK | They compare the ETag with the MD5 of what they sent. A dash in the ETag would not satisfy Java v2, so `User-Agent` decides. A false match costs only the transfer. |
| Token without the `link` grant | A hash must not act as a password. |

A CRC that accompanies a skipped body cannot be verified. It is not stored, because SDKs would fail
every download of an object with a wrong stored checksum. Only UploadPart echoes it, because clients
copy that value into the completion.

## The connection after a final response without a 100

Older botocore keeps the status line of such a response in the connection's `response_class`, and resets
it only on a close or for a request without `Expect`. The next upload takes that status for its own.
Against the first release, awscli 2.9.19 timed out on a file that followed an empty one.

| Final response without a 100 | net/http | Safe |
|---|---|---|
| Early 200 for a duplicate, or an early error | closes the connection, because the body was not read | yes |
| Any response to a body of length 0 | sends no 100, and keeps the connection | no |

The handler now sends the 100 for a length of 0 before anything else, so refusals get it too. Closing
the connection would also work, but costs a handshake for each empty file.
