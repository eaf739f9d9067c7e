# Two absences within the retention gave a false gap

An independent test of the core found it, with absences of 25 s each, a second apart, and a retention of 40 s.

**Cause.** The node was ready about 5 s before it stored its progress, so the second catch-up began at the first absence.

**Fix.** It reports `catching_up` until the progress is stored, for at most 5 s, and [the vote on a gap](returning-relays-deny-gap.md) is faster. The bound exists because one neighbor can hold that progress.
The store also saves it at once after a catch-up.

**Test.** `TestNodeIsReadyOnlyOnceItsCatchUpIsStored`.
