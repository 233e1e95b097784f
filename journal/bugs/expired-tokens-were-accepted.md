# A node accepted tokens that had just expired

**Found by** a model's independent test of the [fix for tokens and wrong clocks](one-clock-expired-tokens.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a short pause, a node with a correct clock accepted an expired token. | An answer had waited in a socket during the pause. Its time was taken as current, and overruled the local clock. | The time of an answer is a range as wide as its call took. The router keeps its previous estimate within that range. | `TestDelayedAnswerDoesNotSetTheRouterBack` |
| For about 5 s after a start, a node judged tokens by its own clock. | It first asked the namespace at its first periodic check. | The check of a token with an expiry asks at once. A node also asks again after a change of the first shard's replicas, since an only voter confirms its own wrong clock. | `TestFirstTokenCheckAfterAStartIgnoresAWrongClock` |

**Cost.** On a node that no namespace shard has answered since its start, each check of a token with an expiry waits up to 2 s.
