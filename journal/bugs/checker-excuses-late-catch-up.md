# The checker gave a returning desk the whole drain

**Found by** an independent review of the checks, with two constructed records. After a rolling restart, a tip that took 890 s was "beyond the bound". A desk that returned 9 s before an acceptance had 1,200 s.

**Cause.** P1 counted only the desks that were present from 10 s before the acceptance until 30 s after. All others were checked once, at the end of the run.

**Fix.** Each of the others has 30 s from the acceptance, its return or the end of an excess. For older tips it also gets the time to download its backlog at 10 Mbit/s.
The refill of an empty disk is timed too. A loss of logs beyond the fault bound still suspends this limit.

**Test.** `TestExcusesCoverOnlyTheirOwnCase`. The case "slow catch-up" of `TestEachCheck` used to expect that 70 s pass.
