# A few lost logs extend the gap of a removal

**Closed by checkpoints.** A gap ends at the signed `FloorTime`, and no relay makes a claim. The schedule `mixed-claims-extend-gap` passes. The rest describes the state before checkpoints.

A random fault schedule found it, beyond the fault bound: a third of the logs were erased, further relays were down, and retention was 65 s. Returning nodes had a true gap, but it ended
at the erased relays' restart, and pending tips failed as unconfirmed. An independent test also saw 4 erased relays of 13 get a needless gap when 2 others had a short retention.

**Cause.** Claims of a removal and of a lost log add up in the vote. The gap then ends at the median claim, although too few relays make that one to prove it.

**Failed attempt.** The gap ended at the claim that 42% of the probes reach. 8 of 60 seeds then failed instead of 18, but `TestTimeGapIsRecordedAlthoughTheNeighborsClaimItLate` failed too.
In a close vote, liars with early claims could also shorten a true gap, which is worse. It was not kept.

**Partly fixed.** The median leaves out the claims of lost logs while under 42% of the probes bring them, and a relay keeps marking its claim as such after it has proven a mere removal.
1 of those 60 seeds fails instead of 16; either change alone left 10 or 16. With half or 70% of the logs erased, none of 40 runs lacked a gap, before or after.

**What remains.** The share is sampled, and 4 outbound neighbors with such a claim extend a proven gap whatever the probes say. They are what corrects a sample that is too low after a real loss, so they stay.

**Test.** `TestClaimsOfLostLogsEndAGapOnlyIfTheyExceedTheFaultBound` and `TestFewLostLogsRarelyExtendTheGapOfARemoval`. `TestFewLostLogsAmongTheNeighborsDoNotExtendTheGapOfARemoval` is expected to fail.
