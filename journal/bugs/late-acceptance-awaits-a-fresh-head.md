# A late acceptance awaited a fresh checkpoint

A review of [that rule](acceptance-after-the-history.md) found three cases, and a test reproduced each.

| Case | Test |
|---|---|
| If a desk's heads always arrived over 6 s after their time, its tips stayed pending | `TestSenderWhoseHeadsAllArriveLateAccepts` |
| The wait ended when a fresh head arrived, so neighbors could time the acceptance of a sender that had paused, without a charge | `TestNeighborsCannotTimeTheAcceptanceAfterAPause` |
| If the chain's time was ahead, an old head counted as fresh, and a returning sender accepted against an outdated floor | `TestOldHeadDoesNotCountAsCurrentWhileTheChainsTimeIsAhead` |

**Cause.** The sender judged its head by the signed time alone, and did so at every tick.

**Fixed.** A sender decides only at the common moment or a multiple of 2 s later, and the first moment that it misses is charged like a late checkpoint. It decides only with a current head: one that has
just arrived, and that either is under 6 s old or follows another arrival by 2 to 10 s. The latter also needs a majority, without which the schedule `proof-from-before-the-third-cut` failed.
No head over 30 s old counts, so colluders cannot replay an old chain to a desk that is cut off.

| Rejected on paper | Reason |
|---|---|
| Decide whenever the node is ready | Readiness rests on the neighbors' claims, outlasts a pause through buffered frames, and ends for a desk that is 32 heights behind |
| Prove from `history_s` and `history_mib` that the floor cannot have passed | It needs the listing's time and a bound on the byte rate, and a second rule for older tips |

**Three more bugs** showed in random schedules afterwards, and are fixed.

| Seed | Cause | Test |
|---|---|---|
| 32100459 | After an outage that outlasted the history, the directories published an old checkpoint, and the floor passed its tips a second later. A floor of the last 6 s now fails nothing, because P1 counts only desks that have been online for 10 s | `TestBroadcastIsAcceptedAfterAnOutageOfTheDirectoriesThatOutlastsTheHistory` |
| 32100439 | A tip failed for a gap that had ended before its submission | `TestGapThatEndsBeforeASubmissionDoesNotFailIt` |
| 32400260 | A tip whose listing lay in its sender's gap left the pools after a minute, each time before the timeout for its verdict, and stayed pending after its last repeat. It now fails then | `TestBroadcastThatKeepsLeavingThePoolAfterAGapFails` |
