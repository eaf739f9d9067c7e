# A snapshot that no roster contradicts revives cancelled invitations

**Found by** a review of the fixes, by reading. **Open**.

**Symptom.** A snapshot of the operator's host is not noticed if it predates the first roster, or if the host was lost before a
roster followed the cancellation. One that restores the running process is noticed only once its node hears of a later roster, and
may publish before that.

**Cause.** Only [the network's rosters](bug-snapshot-revives-invitations.md) show that time has passed.

**Fix.** None. In the first two cases the files equal those of an ordinary restart, and the service knows no relay that could say
otherwise. Cancelling all invitations at every start would work, but would break the promised lifetime of an invitation. A
restored `backup` is not affected.

**Test.** `TestSnapshotThatNoRosterContradictsRevivesNoInvitation`, as an expected failure.

**Cost.** None.
