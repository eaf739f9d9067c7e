# Two liars in a large outage gave running relays false gaps

An independent attempt to break [the vote on a gap](returning-relays-deny-gap.md) found it, with 4 of 10 relays down and 2 lying. No release had it.

**Cause.** An undecided vote became a gap on any claim of a removal, even at a node that had never been away. The tests' liars claimed a time in the future, which does not count there.

**Fix.** That rule needs an absence, and as many claims as a true removal has within the fault bound: 30%, less a tolerance of 5%.

**Test.** `TestLiarsInAnOutageCauseNoGap`.
