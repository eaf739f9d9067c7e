# A roster that arrived after a restart split network time

Found by the random fault schedule 34001129.

**Symptom.** All clocks stepped back by 2 minutes, and all nodes restarted. None of the 27 running nodes had network time 20 minutes later.

**Cause.** Two rules bounded the time. A starting node raised it to the earlier of its newest roster's activation and its head's time. A running node raised it only to an activation that the head had passed.
The chain stopped 3 s before an activation. So the nodes that had stored both the roster and the head moved 93 s ahead, and those that got either one later did not.
With 17 of 34 relays ahead and 10 behind, neither group could prove its time or move the other.

**Fix.** A running node uses the rule of a starting one. That gives the directories no new power, because they could always claim a time beyond the activation.
With the simulator's seeds 1 to 200, 11 runs failed before and none after.

**Limit.** Nothing else merges two groups that are over a minute apart while neither has about 60% of the relays. Following the larger one was not built: beyond the fault bound, it would adopt the liars' time and expire tips.
`TestSmallerGroupJoinsHalfOfTheRelays` is expected to fail.

**Test.** The schedule `clocks-stay-unsynchronized`. It has seed 188, because the original seed, which passes too, refuses every tip before the restart.
