# Losing exactly half of the logs gave no gap and a long stall

An independent test of the core found it, with 5 of 10 relays erased.

**Cause.** A probe of the node itself counted as a silence, which put the claim's share between the two tests.

**Fix.** That probe has the node's own claim, and [the vote on a gap](returning-relays-deny-gap.md) ends after 1,024 probes. The five relays now have a gap and are ready after 16 s.

**Test.** `TestLossOfHalfOfTheLogsGivesAGap`, and `TestBatchReportsItsRepliesTogetherWithItsUnansweredProbes` for the probe itself.
