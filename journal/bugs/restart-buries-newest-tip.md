# After a restart during a catch-up, the inbox listed the newest tip below older ones

**Found.** By the developers, as a limit of [the inbox's order](catch-up-buries-newest-tip.md). The log and its cursors were correct.

**Cause.** A node knew one catch-up. A restart or an outage started another, which put the rest of the first history above the tips that had arrived live.

**Wrong guesses.** That a crash loses the marks of 30 s: the store writes them within a second of their entries. And that a fix needs a time with each entry: the position in the chain already says which absence a tip belongs to.

**Fix.** The node keeps each unfinished catch-up, as its end in the chain and its start in the log, and stores them with its progress. The store sorts the history by that start, so catch-ups may interleave.
After a crash, a catch-up that the stored progress lacks starts at that progress.

**Test.** `TestInterruptedCatchUpKeepsItsHistoryBelowTheNewestTip`, with the real inbox on the real store, for an outage, a stop and a crash.

**Cost.** 16 bytes of the manifest per catch-up, for up to 64.
