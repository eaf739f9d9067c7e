# One neighbor could name the sender of a series of single tips

A review of the wait for [hanging disks](hanging-syncs-lose-accepted-tip.md) suspected it. No release had that wait.

**Symptom.** A program sends linkable single tips, each when the last is accepted. Colluding neighbors freeze their acknowledgements at known times, and see when the series resumes.
Among 1,000 simulated peers, `mark_ends` named 15.6% (11.2 to 21.3) of 199 series of 9. The lab cannot link single tips, so that run gave channels their rule of acceptance, in a changed build.

**Cause.** A single tip was accepted at its first check, which one missing acknowledgement delayed by up to 7 s, and one silent link by 4 s.

**Fix.** From 1,000 members on, every anonymous tip is accepted from its second check on, as a channel's tips were. Both waits have ended by then, and the same attack names 0.7% (up to 2.1) of such channels.
A tip that only awaits that check does not count as queued, or busy desks would send more of their tips in windows.

**Wrong guess.** Earlier runs named at most 1.5%. Their colluders withheld the wrong thing or for too short a time, and the estimator's likelihoods were not normalized.

**Tests.** `TestOneNeighborCannotDelayTheAcceptanceOfASingleTip` and `TestTipsThatAwaitTheirSecondCheckPutNoLaterTipIntoAWindow`. It was not shown on real processes.

**Cost.** The answer `accepted` comes 7 s later for a single tip and for a channel's last. Readers get the tip as early as before.
