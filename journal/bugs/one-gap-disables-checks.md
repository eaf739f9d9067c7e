# One gap or fork disabled checks for the rest of a run

**Found by** an independent review of the checks, with constructed records and by counting schedules.

| Excuse | What it disabled | Now |
|---|---|---|
| A retention gap | P3's check of skips, and I7, for that whole log | One skip in each channel, of tips from before the gap |
| Any gap of a sender, which was dated at the end of the run | I8 | A gap since the submission, or one over the tip's position |
| A permitted fork | I3, I4, I6, I7, I8 and I10, in all epochs | The tips that its branches list or replicate |

I4 also took a relay for a holder whose disk was erased before the listing, I11 looked only after the drain had emptied the pools, and no invariant compared the floor with `history_s`.

**Tests.** `TestExcusesCoverOnlyTheirOwnCase`, `TestEarlierGapExcusesNoFailureOfAListedBroadcast`, `TestRelayThatLostItsDiskBeforeTheListingHoldsNothing`, `TestForkExcusesOnlyItsOwnBroadcasts`, `TestPoolIsSampledBeforeTheDrain` and `TestFloorMustKeepTheHistory`.
