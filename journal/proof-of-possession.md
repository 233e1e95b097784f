# Proof of possession

A job without `link` uploaded all its duplicates, because a save by hash would give it any content whose hash it knows.
Such an upload costs network and hashing, but no disk access, so a proof that reads a disk would cost the scarcer resource.
The options were compared on paper; only the last was built.

| Option | Cost |
|---|---|
| Link if a ref of the content is readable | Scans refs, of which a popular content has millions. Misses other tenants' content, and its duration leaks. |
| A keyed hash of the whole content | Reads every duplicate from disk, and hashes twice on the client. |
| A challenge for random ranges | A round trip, and at least one seek for each file. Part of a file may suffice. |
| A second, secret digest in the index | A second hash in every save, a format change, and a read of all older content. |
| **The state of SHA-256 before its padding** | One or two compressions on the node, and no further pass on the client. Works for all stored content. |

The node finishes the hash from the state and compares it with the digest. Finding a state for a given digest is a preimage
attack on the compression function. The check needs no lookup, so a wrong proof cannot reveal anything. A client that is about
to upload has the bytes, so the proof also covers content that it can read.

The state is the same for everyone, so the client masks it with its token's secret. That prevents a replay, but not collusion:
a holder of the file can publish under 100 bytes that stand for it. A secret digest has the same weakness; only the options that
read the disk do not. Any skipped upload also confirms a guess of a whole file, so proofs start at 1 KiB, which excludes
passwords and saves little.

From 128 MiB, the client used to upload while it hashed. With a proof that arrives only after the hash, a fast network would
have sent the whole duplicate. A token without `link` now hashes first, and so a new file takes one more pass before its upload.
Predicting by a proof of the first MiB was rejected: it would reveal content of which the client has only the start.

## Bytes sent

Three nodes on one host, a token with `read,write`, and a TCP proxy that counts the client's bytes. The tree has 1,000 random
files with log-normal sizes (median 16 KiB) and 52,677,400 bytes. 700 were stored under another prefix, and 15,100,981 bytes
were new. One run each.

| Client | `put -r` | `put` of a 140 MiB duplicate |
|---|---|---|
| Without proofs (704c5f7) | 52,837,763 | 146,806,700 |
| With proofs | 15,400,067 | 1,080 |
