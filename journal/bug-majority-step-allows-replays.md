# Open: recorded cells can be replayed after a majority's time steps back

**Found** while fixing [the cut-off relay](bug-cut-off-relay-forwards-replays.md). It takes wrong clocks at most relays, which is beyond the fault bound, and colluders cannot cause it.

**Cause.** After a proven step back of over a minute, relays mix rounds that they have used. They remember a cell only for its slot.

**Fix.** None was built. Never reusing a round would stop all tips for an hour after the clocks step back by an hour. Remembering the accepted cells
would have to survive a restart, which puts a synced write before every batch.

**Test.** `TestRelayForwardsNoReplayAfterAMajorityStepsBack` is an expected failure.
