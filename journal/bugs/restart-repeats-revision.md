# After a restart, an older correction could win

**Cause.** The revisions and markers of pending amendments were only in memory. After a restart, the next correction repeated a revision, and the leak budget did not count the pending one.

**Fixed.** A start restores both from the outbox. The test is `TestCorrectionSupersedesOneThatWasPendingAtARestart`.

Two copies of a secret can still give [equal revisions](equal-revisions-divide-desks.md).
