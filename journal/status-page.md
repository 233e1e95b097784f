# Cluster-wide figures without a scan

The status page must plot the traffic of 1,000 nodes and rank billions of contents. Only the chosen
options were built; the costs of the others are arithmetic, not measurements.

## Traffic

| Option | Cost at 1,000 nodes | Drawback |
|---|---|---|
| The browser reads every node's metrics | 1,000 requests for each refresh and tab | Needs CORS, and starts with an empty plot |
| The browser subtracts the totals in successive statuses | 80 histogram buckets for each node in every status | Starts with an empty plot |
| **Totals in the heartbeats, summed by the control leader** | 86 integers in a heartbeat; 165 KB for an hour | The history restarts with the leader |

The first draft took a decreasing total for a restart and added the whole new total. A late heartbeat
also decreases it, and would have plotted the node's lifetime traffic as one spike. A decrease now adds
nothing.

## Most shared content

| Option | Extra writes for 5,000 refs of one content | Drawback |
|---|---|---|
| Scan the entries | 0 | Grows with stored data |
| A table ordered by refcount | 10,000 | A tombstone for each link, on the hottest key |
| A sketch in the leader's memory | 0 | Empty after a failover |
| **A table ordered by the refcount's power of two, from 4 up** | 21 | Within a factor of two if a shard has over 256 candidates |

## Download

A link cannot carry a header. A token in the URL reaches histories and proxy logs, a cookie needs CSRF
protection, and `fetch` into a Blob buffers the file. A form POST has none of these, and streams.

## What following the operations guide found

- After a disk was replaced, `status` did not report files with one replica, nor 22 contents that a
  forced recovery had lost. It now reports `content_degraded`.
- `fsck` named five of those 22, by hash only. It now lists up to 1,000, each with a path.
- JSON logs had node IDs in decimal, whereas every command prints them in hexadecimal.
- The access test found that a token with its ID and secret swapped put the secret in the log.
