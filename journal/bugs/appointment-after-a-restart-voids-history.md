# Open: `appoint` just after a restart of all relays voids the whole history

Found by an independent test of the directories' fixes, on real processes. 25a6ab51 has it too.

**How it shows.** All hosts crash under load, the only directory stays down, and the relays restart with reads of 30 ms. `appoint` runs as soon as they answer, and voids every listing although all relays have those tips.
A desk that was away for 10 s lacked 520 and 480 accepted tips in two runs, with a gap, and the stored tips of feeds that are older than the history stayed pending. Appointing 8 s later lost nothing.

**Cause.** A relay restores its head at once, but claims only the positions of its saved progress until it has matched the log's tail with the checkpoints. `signEpoch` takes the rest for positions without a holder.

**What is left to try.** A relay reports that it is still restoring, and `appoint` waits for that before it concludes that no holder exists. Nothing has been built.

Expected failure: `TestAppointmentJustAfterARestartOfAllRelaysVoidsNoHistory`.
