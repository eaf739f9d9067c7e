# Closing a channel left its tag in the outbox

An independent test of the sender found the tag after `DELETE` had answered `pending_count: 0`, and after a clean stop.

**Cause.** The closure removed only the channel. Final records kept the tag until a client had seen each of them.

**Fix.** The closure's write keeps only their sealed receipts. A sealed receipt alone means accepted, so a failed broadcast keeps a record with a random ID and tag.

**Tests.** `TestClosureErasesTheTagOfFinalBroadcastsAndKeepsTheirKeys` and `TestFailedClosureErasesNoRecord`.

**Cost.** After a closure and a restart, only the idempotency key finds those broadcasts.
