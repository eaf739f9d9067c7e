# A repeated idempotency key ignored `last` and `public`

**Found.** An independent reading of the clients suspected it. On real nodes, `send --last` with the key of an earlier tip
exited with 0 and left the channel open.

**Cause.** The sealed receipt covered only the channel's name and the payload.

**Fix.** It covers both flags too, and a mismatch gets 400. `unlimited` and `new_channel` may still differ, because they concern
only the request that opens a channel.

**Test.** `TestSendIgnoresNoFlag`, on real processes.

**Cost.** A receipt that an earlier release sealed still opens, without this check.
