# An epoch needed a checkpoint that only colluders held

**Found by** the random fault schedules 44006978 and 82000228, in which many disks are erased. By reading, one corrupt directory could cause it too, by showing a checkpoint to the operator alone.

**Symptom.** The new epoch signs 32 checkpoints, replicates nothing and halts.

**Cause.** Its base has unreplicated positions whose checkpoint only colluders have, and they serve nothing. `appoint` believed their claims, and returned at the first checkpoint.

**Fix.** `appoint` returns once most relays have confirmed the base. If they have not after 15 s, although a quorum of the new directories works and reaches most relays, it signs a further epoch from the last replicated position.
Two directories give the hash of the index up to there, so no channel ends. Holders of the void tips offer them again. The rule depends on no relay's claim.

A first version took that hash from the checkpoint that lists the position. An independent test showed that a quiet network has dropped that one, so the index was rebuilt needlessly.

The simulator's operator does the same, but only if no honest peer has those positions, so that the further epoch hides no other bug.

| Option | Verdict |
|---|---|
| Always start from the last replicated position | Every appointment would void tips, and list them again |
| Count a position only if more relays claim it than can collude | Under load, that is never true of the newest checkpoint |

**Tests.** `TestFurtherEpochVoidsABaseThatIsWithheld`, `TestEpochKeepsAnIndexThatIsCutAtTheFloor`, and the schedules `epoch-needs-withheld-checkpoint` and `erased-disks-stall-the-chain`.

**Cost.** Under load, `appoint` waits for one more round of confirmations. Colluders can delay an appointment by 15 s. Directories of 25a6ab51 cannot give the hash, so the command then fails and suggests `--rebuild-index`.
