# Trees as tar streams, and in S3

## Saving a tar stream

`tar` writes a directory in the order of the file system, and a tree's nodes need the order of the paths.

| Option | Verdict |
|---|---|
| Require `tar --sort=name` | It sends each file with its leaf, so no file needs a hold. BSD tar lacks the option, and `git archive` sorts differently. |
| Spool the stream on the node | It needs disk space that no quota covers. |
| **Hold each file as it arrives, and build the nodes at the end** | Chosen. It costs a second ref for each new file, and memory for the entries, which is limited to 192 MiB. |

A small file that the base has at the same path is dropped after it is hashed. On 12 nodes that shared 3 cores, a `node_modules` of 48,116 files cost them 93 s of CPU
the first time and 6 s the second. The price is that a file which the base has lost is found only once its bytes are gone. The error names the remedy.

Go's reader takes a stream that ends between two members for complete, and so does GNU tar. Both directions needed a rule against that:

- A save requires the two blocks of zeros. Otherwise a `tar` that was killed could publish part of a directory.
- A read that fails sends the header of a member without its content. In `curl | tar`, only `curl` sees that the connection broke.

Compressed uploads and sparse files are refused, so the work of a request is bounded by its bytes. Hard links are refused instead of copied, because
the tree could not restore them.

### Memory

The first version reserved all that a stream might need, and its steps then reserved more. Fifty streams would have held a node's budget and waited for each
other until their timeouts. We found that by reading, and a test with three streams and 18 MiB reproduced it. Our first fix reserved for each batch, but a request
that waits counts with all that it holds, and was refused at once. A stream now waits for memory only while it holds none but that of its entries.

## What S3 shows

| Option | Verdict |
|---|---|
| The members, as keys below the tree's path | They would collide with real keys, each listing would read nodes, and a delete of one could not be honored. |
| Nothing | `aws s3 sync` would copy a bucket without its trees and report success. An empty listing could not be deleted. |
| The tar stream as the object | Its size and ranges are unknown without a walk of the tree, and no ETag would match it. |
| **One key that is listed and deleted, and whose read is refused** | Chosen. The code is `InvalidObjectState`, as for an archived object. |

HeadObject succeeds, because a response to `HEAD` could not explain a refusal, and some clients ask before they delete. The registry has its own paths, and shows no tree.
