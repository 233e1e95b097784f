# One layer between the protocols and the volume

## Problem

The native API, S3 and the registry named a grant on 59 lines, and then called a `Volume` whose comment said "callers authorize". The scoping of
idempotency keys, the recording of refusals and the order of a move were in the HTTP handlers of the native API. Trees were about to add a
fourth protocol, and a build cache a fifth. Two thirds of `api/oci` had no HTTP, and `api/admin` imported it for that part.

## Options

| Option | Verdict |
|---|---|
| A table of grants for each route, shared by the protocols | It covers only the path in the URL. A copy, a batch and a mount name others. |
| A session with one method for each request of each protocol | The protocols' logic would only move, and their checks with it. |
| **A session that implements `Volume`, and checks each call** | Chosen. The code of S3 and of the registry runs on it unchanged, and on the plain volume in background tasks. |

The session does not embed the volume, so a new method of the interface does not compile until it has its check.

Three things did not fit a check by path:

- **Hidden paths.** A pull renews a lease, so the registry writes its own state for a token that may only read. `OpenState` authorizes the object or the repository
  once, and then admits the front end's hidden prefix. A path of another repository is still checked. Within that prefix, S3 is trusted to stay with the object of its request.
- **A link by hash** is permitted if the hash came from a readable link. `LinkRequest.Source` names that link, and the session trusts that the hash is its.
- **S3 reveals a little without `read`:** whether a bucket has objects, and whether a condition holds. Those are three narrow methods.

A first version asked the token for an empty set of grants on the owner of a hidden path. That fails outside its prefixes, and the existing tests
of `ListBuckets` and of the catalog caught it. The assertions of all authorization tests are unchanged.

## Cost

The native handler on a volume that does nothing, before and after. The times, 3 to 5 µs, differed by less than their noise.

| Request | Allocations | Bytes |
|---|---|---|
| `PUT` | 13, then 14 | 1,416, then 1,800 |
| `GET` | 17, then 18 | 1,856, then 1,968 |
| A batch of 256 links | 5,466 in both | 894 kB, then 902 kB |

A native write is checked once, by `PrepareWrite`. S3 checks a path once for the request, and again for each call, by a comparison of prefixes.

## What stays

- `KeepLastRead` and `VerifyDuplicates` are fields of `RequestOptions`, but still reach the coordinator as context values, as do the marks of an auxiliary save
  and of a restore. They apply to every call of a request, and the registry's model would have to pass them through all its functions.
- The metrics and the logs of requests are in the HTTP gateway, because their labels are status codes.
- `api/admin` authenticates through the layer, and checks its own grants.
- The tests of `api/registry` drive the model through HTTP. An external test file gives them the adapter, which imports their package.
