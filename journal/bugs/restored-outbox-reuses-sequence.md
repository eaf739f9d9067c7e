# A restored desk reused a channel's sequence

An independent check of the promises saw a restored desk sign two sequences of a feed twice. Independent tests of the sender, the core and large
networks found three more ways, and a random fault schedule the last one. Readers got 1, 2, 2.

**Cause.** The search after a start concluded from a timeout that a sequence was unused. A colluder can withhold a message for a day, so no search proves that.

| Way | Particular cause | Test |
|---|---|---|
| A broadcast is released after the search, or only the lost log had it | | `TestRestoredSnapshotEndsItsChannelsAndSendsItsPendingBroadcasts` |
| The network has just grown to 1,000 members | The process starts from the previous roster, and took its wait from that one, which has no windows | `TestSearchWaitsForTheAttemptsOfARosterThatIsActivatedAfterTheStart` |
| The record of the latest broadcast is damaged | It read like a gap, and was skipped | `TestDamagedEntryInTheSearchEndsTheChannel` |
| Two backups are restored, the older one first, and a time gap hides what followed the first | The first restoration continued the channel | `TestRestoredSenderForksNoChannel/PendingTipRestoredAfterAGap` |
| Network time has stepped back | A new time gap seemed older than the snapshot | `TestTimeGapAfterAStepBackEndsTheChannel` |

**Fix.** Each write of the outbox syncs a random nonce to a file beside the key, before anything is sent. An outbox without that nonce is a copy, and its
channels end. No member can influence that. A counter would have shown how much the desk sends. The outbox also holds the previous nonce, so a crash
between the two writes ends nothing (`TestFaultsDoNotMakeAnOutboxLookRestored`). The nonce file holds its birth time, which shows a copy
of the whole desk (`TestCopyOfTheWholeDeskIsReadAsRestored`). The search stays for snapshots, with the
particular causes corrected.

**Cost.** Restoring `data_dir` or `outbox` always ends the open channels, and so does moving a desk to another disk. Each write has a third sync, and the outbox has version 3.

**What remains** is [a snapshot of the whole machine](machine-snapshot-reuses-sequence.md).
