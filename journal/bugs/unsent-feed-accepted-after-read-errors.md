# Broadcasts that never left their sender were accepted

An independent test of the sending side found it, after 45 s of read errors and a restart.

**Cause.** Neighbors acknowledge an entry that the sender cannot supply, and only memory recorded that.

**Fix.** Every entry that is skipped or answered without a body raises the stored `FloodEnd`, so its acceptance needs neighbors that say they hold it.

**Test.** `TestAcknowledgementOfAnUnreadableEntryIsNoEvidence`.

**Cost.** A gap entry reads like a damaged one, so the entries before it need that evidence too.
