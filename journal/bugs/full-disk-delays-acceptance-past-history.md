# A full disk delayed an acceptance until the history had passed the tip

Found by the random fault schedules 32601491 and 32602230.

A sender decided to accept at 62 s, but its disk was full until 155 s. It then stored and reported that decision, 35 s after the floor had passed the tip. Two peers that had returned meanwhile counted for P1, and had only a gap.

**Fix.** A failed write undoes the acceptances that are not stored. Each is decided again against a current head, and so [fails below the floor](acceptance-after-the-history.md).
The voting design [had that rule](full-disk-keeps-accepted-tip.md), and the rewrite had lost it.

Tests: `TestFailedWriteUndoesAnAcceptance`, and the schedule `missed-tips-after-full-disks`.
