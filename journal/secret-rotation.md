# Rotation of the cluster secret

## Problem

Every node derives one TLS key from the secret, and accepts only that key. A leak therefore needed a stop of all nodes.
Links between nodes live for as long as they are used, so a change of the handshake alone would not end an intruder's
connection. Nothing else depends on the secret: tokens, derived ones included, have their own.

## Options

Only the chosen design was built. The others were rejected by reasoning, without a measurement.

| Option | Result |
|---|---|
| Distribute the new secret through the control shard | Whoever has the leaked secret reads the new one. |
| Several lines in the secret file | A released secret may contain a newline, and would change its meaning. |
| Accept two keys and present one | Three passes over all hosts: accept the new key, present it, drop the old one. |
| Retry the handshake with the other key | Two passes, but a failed handshake for each connection while they last. |
| A rolling restart for each pass | No reload code, but hours in a large cluster, while the leaked secret works. |
| **A watched `FILE.next`, and key IDs in the server name** | Two passes and one handshake. |

The client lists the IDs of its keys in the TLS server name, and the server takes the first that it has. An ID is a hash of a
public key that any caller of the port receives anyway.

## Connections

Closing all connections of a key at its removal would fail the calls in progress on every link at once, with unknown
outcomes. Instead a client replaces a connection that lacks its newest key, at the first use after 5 s. It cannot know when
the server gets that key, so it repeats this until the handshake selects it. The server closes what remains 30 s after the
removal. Outside a rotation, the cost is one comparison for each call.

A running node refuses files that share no secret with those in use. The released version read the file only at its start,
so a script may write the new secret long before it restarts the nodes, and a plain reload would split such a cluster.

## Result

`TestSecretRotationUnderLoad` rotates three processes under the fault tests' workload, one node at a time, and continues
until the old key is revoked. In one run on a shared 2-core VM, the Go client completed 2,454 operations in that time and
gave up on none. The history was linearizable, the old secret was refused, and an earlier derived token still worked.
The clients without retries had no unknown outcome.
