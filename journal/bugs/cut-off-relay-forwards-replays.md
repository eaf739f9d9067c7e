# A cut-off relay forwarded a cell twice

**Found by** an independent test of the clocks, by reading.

**Symptom.** A relay without a majority follows the clocks of whoever answers. After a step back of over a minute it reopened its past rounds, and so did a
restarted one. Colluders could then replay one recorded cell alone, and see where it goes.

**Cause.** The relay took a large backward step as proof that its old time was wrong.

**Fix.** It returns to earlier rounds, and a new process accepts its first cell, only once the probes have proven that a majority has its time.

**Test.** `TestCutOffRelayForwardsNoReplayAfterALargeBackwardStep`. It was not shown on real processes.

**Still open** if [a majority's time steps back](majority-step-allows-replays.md).

**Cost.** A started relay drops cells between its synchronization and its first proof. Its cover is unchanged.
