# Open: after merges among three copies, a revoked desk can keep a key

**Found by** `TestForksUndoNoRevocation` with three copies of the registry, in 1 of 700 seeds. It has not been shown on real processes.

**Symptom.** Two copies of the operator's state have both skipped serials after a restoration, and give one index to different desks. One adopts the other's roster, and takes the other desk's key for a new key of its own desk.
A later `revoke` of the other desk then misses that key.

**Cause.** A roster has no names, and only a gap of serials shows that an index may have been assigned twice.

**Attempts.** [The fixes of the merges](merges-restore-retired-keys.md) lowered the failures from 23 of 100 seeds. Treating every unknown key as another desk's would make each ordinary recovery ask again for the names of the desks with new keys.

**Test.** `TestThreeCopiesUndoNoRevocation` is expected to fail.
