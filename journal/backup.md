# Backup

## Problem

The documented backup was `rclone sync`. It stored each duplicate again, and silently left out images, paths without a
slash, symbolic links and policies.

## Options

Only the chosen design was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where it runs | In the command, over the public APIs | In the nodes: it would scale with the cluster, but every node would need the target's keys or mount, and the job a durable state. |
| Consistency | Each path, and each image with its layers | A snapshot: it needs a cut across all namespace shards, and refs that hold deleted content for the whole run. |
| Unit | One object for each content, under its hash | Packs: fewer requests for small files, but they need an index, and resumption needs a journal. |
| Compression | None | An object's size would no longer show truncation, and a restore would spool each large file to retry its upload. |
| Finding new content | One lookup in the target for each content | A comparison with the previous backup needs no requests, but trusts objects that may be gone. A listing needs memory for each content. |
| Images | Pulled and pushed through the registry | A copy of the hidden paths can catch a manifest without its pins. |
| Modification times | Restored | With new times, `--keep-last` would keep the last directories in path order and delete the newest. |

## Findings

- A backup of an image with a lost layer retried for a minute and then failed as a whole. The registry answered
  `UNAVAILABLE` for every 5xx, so its errors now name the class in `detail`.
- The first restore read each small duplicate from the target again, with two requests. It now links them.
- `--prefix t/rel/` selected the rule of `t/rel/` but not the protection of `t/`, and the rule then deleted the restored
  file. Restoring that protection on `t/` would make unselected paths immutable, so it is set on `t/rel/`.
- A comparison of URLs missed a target that is the cluster under another name. Sending the token to the S3 endpoint would
  disclose it, and a probe object needs `read` on the bucket, so the cluster publishes a hash of its ID.
