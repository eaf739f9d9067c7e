# A restored copy of a running desk delivered a channel as 4, 1, 2, 3

An independent attempt to break [the fix for such copies](live-backup-repeats-tips.md) found it.

**Cause.** The copy lacked the keys of three removed tips, and neighbors with a longer retention supplied them again.

**Fix.** A start that notices lost keys reads the log, and rules out the forgotten predecessors of its tips.

**Tests.** `TestLostKeysAdmitNoPredecessorOfARetainedMessage` and `TestReaderGetsEachTipOnceAndInOrder/BackupDuringTheRemovalOfAChannelsStart`.

**Cost.** Such a start reads the whole log. It covers 32,768 channels, and no key that is [destroyed](destroyed-keys-duplicate-tips.md) within a file that still exists.
