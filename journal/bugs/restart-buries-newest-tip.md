# Open: after a restart during a catch-up, the inbox lists the newest tip below older ones

**Found.** By the developers, as a limit of [the inbox's order](catch-up-buries-newest-tip.md). The log and its cursors are correct.

**Cause.** A restart or an outage starts another catch-up, which puts the rest of the first history above the tips that had arrived live.

**Wrong guess.** That a crash loses the marks of 30 s. In a test, the store had written them within a second of their entries.

**Not fixed.** The rest could join the last stored catch-up, but that may be days old if the interrupted one had logged no history yet, which would bury the rest instead. A fix needs the time
of its checkpoint with each entry of the history, and so a new format.

**Test.** `TestRestartKeepsTheHistoryBelowTheNewestTip`, which is expected to fail. It imitates the core's calls of the store.
