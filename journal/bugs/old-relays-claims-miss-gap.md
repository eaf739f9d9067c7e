# Half of the previous release's claims of a removal did not count

An independent test of a mixed network found it: [returning relays](returning-relays-deny-gap.md) again got no gap. No release had it.

**Cause.** An odd time marked the claim of a lost log, and the previous release sends any time.

**Fix.** The mark is 16 set bits. A vote in which too few deny and too few claim, which needs faults beyond the bound, now continues instead of counting as refuted.

**Test.** `TestClaimOfARemovalIsProvenOnlyIfItFitsTheFaultBound`.
