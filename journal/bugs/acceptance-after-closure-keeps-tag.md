# A tip that became final after its channel's closure kept its ID and tag on disk

An independent test of the commands closed a channel with a pending tip, and found the tag after the acceptance and a clean stop. An earlier one suspected the same of a failure.

**Cause.** The closure marked only the records that were final by then.

**Fix.** It marks all, and the mark is stored. A closure could also miss the records of a channel that had been reduced to the hash of its name, so only channels without records are now reduced.

**Tests.** `TestBroadcastThatBecomesFinalAfterItsChannelsClosureKeepsNoTag` and `commands/acceptance_after_closure_keeps_tag`.

**Cost.** After a closure and a restart, only the idempotency key finds the outcome of such a tip.
