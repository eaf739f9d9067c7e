# The Go client classified a delivered tip as not sent

**Found.** By an independent test of the clients. `Submit` returned a bare `broadcast_failed` for a tip that another node
delivered afterwards.

**Cause.** One predicate stood for both "the node has decided" and "nothing is sent". `send` had the same mistake: it gave a
failed tip the exit code of a refusal.

**Fix.** `broadcast_failed` wraps `ErrOutcomeUnknown` and is not repeated. `send` exits with 3 for a failed tip, or with 1
and the cause if the desk is revoked.

**Test.** `TestBroadcastOutcomes/key_of_a_failed_broadcast`.

**Cost.** Scripts see 3 instead of 1 for a failed tip.
