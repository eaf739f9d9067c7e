# After merges among three copies, a revoked desk kept a key

**Found by** `TestForksUndoNoRevocation` with three copies of the registry, in 1 of 700 seeds. It has not been shown on real processes.

**Symptom.** Two copies of the operator's state have both skipped serials after a restoration, and give one index to different desks. One adopts the other's roster, and takes the other desk's key for a new key of its own desk.
A later `revoke` of the other desk then missed that key.

**Cause.** A roster has no names. An index counted as assigned twice only after a gap of serials, or until the first roster after a restoration.

**Fix.** Any adoption contests an index that this copy has assigned since its last restoration, if that has not spread and the roster has an unknown key there. An ordinary recovery has no such index.

**Rejected.** Treating every unknown key as another desk's would make each ordinary recovery ask again for the names of the desks with new keys.

**Test.** `TestThreeCopiesUndoNoRevocation`.

**Cost.** After an undetected rollback to the seconds in which a desk's first roster had not spread, that desk needs `identify` if it has got a new key since.
