# A refused upload got a broken pipe instead of its status

**Found by** a model's review, with a client that sends its whole body before it reads, as ccache does.

**Symptom.** 5 of 5 native saves of 24 MiB beyond a quota ended with `EPIPE`, and not with 507.

**Cause.** net/http discards at most 256 KiB of an unread body, and then closes the socket. The kernel answers the rest with a reset. Only S3 drained
the body, for 2 s, and only after `Expect`.

**Fix.** The server closes such a connection in two steps, below all front ends and below TLS: it sends the response and a FIN, and discards input until the
client closes. That replaces S3's drain after errors.

**Rejected.** To drain in the handler delays the response, or the end of a chunked one, until the body has arrived. A client that waits for
`100 Continue` would never get it, and the request would keep its slot.

**Tests.** `TestClientThatSendsItsWholeBodyGetsTheRefusal`, `TestLingeringConnectionCanBeEvicted`, and on processes for all three front ends
`TestRefusalReachesClientThatIsSending`. That one has moved from the S3 package, whose test server does not close in two steps.
