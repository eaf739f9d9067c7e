# The steps after a break-in stalled if the thief had revoked one of four directories

**Found by** an independent test of the operator's tools.

**Symptom.** After `recover` and `readmit --all`, no further roster was published, and no tip was accepted.

**Cause.** The restoration had erased the operator's own directory, and the undo's roster left out another. The service counted three listed directories as a quorum, and waited for a listing that only its next roster could make possible.

**Fix.** Until the chain has listed the recovery, a roster that brings a directory back needs no listing. If a directory is merely down, `appoint` ends the wait, and the guide now says so.

**Tests.** `TestRostersOfAnUndoNeedNoQuorumOfTheDirectoriesThatTheThiefHasRevoked` and `TestDocumentedProceduresRestoreTheNetwork/BreakInThatHasRevokedOneDirectory`.
