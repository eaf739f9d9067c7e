# A corrupt leader could omit tips for ever

**Found by** an independent stress test, and reading.

**Symptom.** A leader listed no honest tip, and the followers kept it.

**Cause.** Followers counted omissions per term, and only in checkpoints of under 512 verdicts, so new terms or padding hid them. A follower also acted alone, for 3 s, while an election needs all three honest ones at once. A leader that served one follower could therefore stay, and freeze the chain's time. Omitted changes of the registry were not noticed at all.

**Fix.** Evidence belongs to the accused directory instead of a term, and includes the verdicts that overtake a tip. Followers send their accusations to each other, and two make all of them ignore the accused as a leader for a minute ([the rules](../../docs/checkpoints.md#deposing-a-leader)). The first attempt failed against a new term every 100 ms, because those terms had raised the election timeout beyond the suspicion. A suspicion now resets that timeout.

**Test.** `TestLeaderCannotHideAnOmission`, `TestTwoFollowersDeposeALeader`, `TestLeaderCannotFreezeTheTime` and `TestLeaderCannotOmitARegistryChange`.

**Cost.** A new kind of message, which the earlier release ignores. The tests' omitted tips are replicated after 4 to 15 s. A leader that equivocates still stops the others, which only Byzantine consensus would prevent.
