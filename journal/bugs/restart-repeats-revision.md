# After a restart, an older correction could win

**Cause.** The revisions and markers of pending amendments were only in memory. After a restart, the next correction repeated a revision, and the leak budget did not count the pending one.

**Fixed.** A start restores both from the outbox. The test is `TestCorrectionSupersedesOneThatWasPendingAtARestart`.

**What remains.** Two copies of a secret can still give equal revisions, and each desk then shows the one that it has logged last.
