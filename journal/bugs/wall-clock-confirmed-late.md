# Tips were late after most hosts had frozen for seconds

Found by random fault schedules.

After most hosts froze for 8.5 s, under a quarter of the replies had the true time, so nodes discarded their wall clock's step. Two groups of clocks lasted for over 40 s, and 16 accepted tips were late.
Three more faults of `clock.Estimator` were found with it.

| Fault | Fix | Test |
|---|---|---|
| The discarded step | A forward step of up to a minute is followed if 39 of 64 wall clocks have it | `TestShortStepIsFollowedOnlyIfMostWallClocksHaveIt`, and the schedules `wall-clock-confirmed-late` and `most-hosts-frozen-briefly` |
| Below 61% of answered probes, no window could correct a clock | A step needs at most 60 of 64 samples that were taken with a majority | `TestNarrowMajorityCorrectsAWrongClock` |
| Members that froze together never followed those that started later | Replies report the wall clock, and a step stays a candidate while most wall clocks share it | `TestMembersFrozenTogetherFollowThoseThatStartLater` |
| Liars within 1 s of the true time dragged the median by over a round | The median of the narrowest majority, approached by 50 ms per batch | `TestLiarsWithinTheAgreementRangeBarelyMoveTheEstimate` |

Keeping the wall clock's offset for 1,024 samples passed the schedule too, but would let 30% of liars confirm a wrong step.
Following a short step at once [split the network](wall-step-splits-network-time.md). The present rule first kept the old samples, which stepped the node back: 3 of 32 runs failed, and 0 of 48 once it discarded them.

**Cost.** A reply now shows a step of its host's wall clock, which does not depend on sending. These fixes have run only in the simulator, because no test can stop a process's monotonic clock.
