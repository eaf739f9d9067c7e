# After a restart, a feed's failed tip was never resent

An independent test of the core restarted a desk whose public tip had failed undelivered. No later tip of that feed reached a reader.

**Cause.** The flags that send a public message through trees are not stored, and only pending entries got them back. Each resend went to the desk's own
inbox, which dropped it as a duplicate.

**Fix.** A failed broadcast always uses trees. The test is `TestFailedBroadcastOfAFeedIsResentAfterARestart`. The fix costs nothing.
