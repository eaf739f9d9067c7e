# A corrupt leader stopped channels by sealing rapidly

**Found by** an independent stress test.

**Symptom.** At 130 checkpoints a second, every pool dropped a channel's tip after 4 s, and an hour closed in 45 s.

**Cause.** Nodes measure lifetimes in heights, and only the leader kept the interval between seals.

**Fix.** A directory signs at most five heights a second, after a burst of 32. The chain halts 32 heights above its replicated one, so further seals have no effect. A rule in the sequencer was rejected, because two releases must compute the same checkpoints from one log. The first version also limited the heights that are signed again after a power loss, which delayed that recovery.

**Test.** `TestLeaderCannotSpeedUpTheHeights`, with 858 checkpoints in 20 s before the fix, and `TestSigningLimitDoesNotDelayAReplay`.

**Cost.** None under an honest leader, which seals at most four a second. A corrupt one can delay listings by 6.4 s this way.
