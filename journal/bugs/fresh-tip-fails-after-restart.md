# A fresh, delivered tip was reported as failed

An independent test of the sender restarted a new desk 2 s after its first tip. `send` reported `failed` for a tip that was 14 s old and at every node. An earlier history check had seen 17 delivered tips fail with a retention of 70 s; every failure is now [reported as an unknown outcome](failed-tip-reported-as-not-sent.md).

**Cause.** Once the relays have removed the start of a catch-up, gossip takes all entries of that catch-up for possibly removed, because it does not know when
the others logged them. The outbox applied that to its own broadcast, although it knows a lower bound of that time: the submission.

**Fix.** Gossip also passes the time up to which the removal is proven. A broadcast fails only if that time reaches its submission. Liars gain nothing, since the
same proof was needed before.

**Test.** `TestRemovalBeforeTheSubmissionDoesNotFailABroadcast`. The fix costs nothing.
