# Partly open: after a plain rotation of the signing key, a merge undid the other roster as a thief's

**Found by** an independent test of the fixes.

**Symptom.** A lost host's last roster revokes a desk, and reaches one relay. The operator restores a backup, rotates the signing key, and merges that relay's roster. The command undid it, and `readmit --all` let the revoked desk back.

**Cause.** A roster among the skipped serials repeated the last recovery, which was taken for an undo unless it had recorded an adoption. A plain rotation skips serials without any such recovery.

**Fix.** Such a roster is merged as a fork, unless the operator has declared a key stolen or passes `--undo`.

At first that merge itself counted as an adoption, so a second one adopted the old roster and undid a later `set`. An independent test found that.
It also merged a thief's roster if the previous release had made the undo, so serials which that release has skipped keep the old rule (`TestUndoOfThePreviousReleaseIsRepeated`).

**Test.** `TestMergeAfterAPlainRotationUndoesNoRoster`.

**Open,** from a review of that change. A plain rotation by the previous release leaves the same state as its undo, so the merge still undoes that roster. The alternative would admit a thief's member.
`TestPlainRotationOfThePreviousReleaseUndoesNoRoster` is expected to fail.
