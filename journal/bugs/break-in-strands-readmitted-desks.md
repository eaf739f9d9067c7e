# The steps after a break-in stranded every desk if the thief had replaced all relays

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** 210 s after `readmit --all`, every desk still warned `revoked`.

**Cause.** The roster that readmitted them also changed the key of the operator's node, which was the only relay that could pass it on. They knew only its earlier key.

**Fix.** If an undo leaves too few relays for a roster, the service postpones `rotate directory` until the relays use a roster of the new signing key.

**Cost.** In that case the stolen node key is listed for one more roster.

**Test.** `TestDirectoryKeepsItsKeyUntilReadmittedRelaysAreBack`.

**Second form.** An independent test of the fix found that with four directories the desks stayed stranded: the readmitting roster needed the quorum that the thief had revoked, and `appoint` took only the thief's relays.
Until the chain has listed the recovery, a roster now needs no listing if it replaces a stolen key's, or if an undo has left no quorum of directories in the newest one.
The members' [check of revocations](../revocation-log.md) still applies to all later rosters.

**Tests.** `TestRostersOfAnUndoNeedNoQuorumOfTheDirectoriesThatTheThiefHasRevoked` and `TestDocumentedProceduresRestoreTheNetwork/BreakInThatHasReplacedAllRelays`.
