# Open: a tip whose record and index entry are both destroyed can be delivered again

**Found by** reading the store's recovery.

**How it shows.** A node delivers a tip, and crashes before it has saved its progress, which takes up to 30 s. The disk destroys both the tip's record and its index entry, which are in two files.
After the restart, the chain lists a tip that the node has no trace of. It fetches that, and a reader that had it gets it again, after an `unreadable` gap in its first position.

**Why no fix exists.** Let the chain list A and B, and let the log's destroyed entry be the only one after the progress. In one run the node had delivered A, and in the other B. Both runs leave the same disk,
and no peer knows which came first. The node must deliver B in the first run, by P1, and must not in the second, by P2. We keep P1, because a reader can recognize a repeated ID but cannot recover a lost tip.

A third copy of each key, such as a progress that is synced with every commit, only changes how many sectors must fail together. It would double the syncs of every node.

**The last commit.** Since [a commit takes one sync](../disk-writes.md#the-log), the second copy of its keys becomes durable with the next commit, or after 0.75 s. If the power fails before that, and the disk also damages that commit,
recovery takes it for a torn write. The node rejects the cursors beyond it, and delivers its tips again. Only a second sync before the delivery could tell the two apart.

Expected failures: `TestDestroyedEntryIsNotDeliveredAgain` and `TestCommitThatIsDamagedJustAfterItsSyncKeepsItsKeys`.
