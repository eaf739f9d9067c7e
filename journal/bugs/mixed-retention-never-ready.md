# With mixed retention, a returning desk never became ready

An independent test of the receiving side found it: 4 of 12 relays had a shorter retention, and 3 were down.

**Cause.** Neither test on the probes could conclude.

**Fix.** The counts end [the vote on a gap](returning-relays-deny-gap.md) after 1,024 probes. With only a third denying, the claim is proven, and the node [checks whether it lacks anything](complete-log-gets-gap-and-loses-channel.md).

**Test.** `TestVoteEndsUnderMixedRetention`.
