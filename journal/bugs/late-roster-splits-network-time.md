# Partly open: a roster that arrived after a restart split network time

Found by the random fault schedule 34001129.

**Symptom.** All clocks stepped back by 2 minutes, and all nodes restarted. None of the 27 running nodes had network time 20 minutes later.

**Cause.** Two rules bounded the time. A starting node raised it to the earlier of its newest roster's activation and its head's time. A running node raised it only to an activation that the head had passed.
The chain stopped 3 s before an activation. So the nodes that had stored both the roster and the head moved 93 s ahead, and those that got either one later did not.
With 17 of 34 relays ahead and 10 behind, neither group could prove its time or move the other.

**Fix.** A running node uses the rule of a starting one. That gives the directories no new power, because they could always claim a time beyond the activation.
With the simulator's seeds 1 to 200, 11 runs failed before and none after.

**Limit.** Nothing else merges two groups that are over 10 s apart while neither has about 60% of the relays.
`TestSmallerGroupJoinsHalfOfTheRelays` is expected to fail.

Following the larger group at any distance was built, and passes that test. But with 3 of 7 relays a week ahead and one down, 83 of 300 members were then over an hour off within a minute, and a wrong date expires tips.
`TestLargeMinorityOfWrongClocksCausesNoStep` and `TestAbsentMembersAddNoWeightToWrongClocks` fail with it, so the estimate follows that group [only within 10 s](spread-clocks-delay-cold-start.md).

No rule merges every split. Let two groups have a third of the relays each, while the last third is silent. To either group, that looks like a run in which the other group lies and the silent ones are honest but late.
A rule that moves one group in the first run would let liars within the fault bound choose the time in the second.

**Test.** The schedule `clocks-stay-unsynchronized`. It has seed 188, because the original seed, which passes too, refuses every tip before the restart.
