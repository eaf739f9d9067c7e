# Open: after merges among three copies, a revoked desk can keep a key

**Found by** `TestForksUndoNoRevocation` with three copies of the registry, in 4 of 700 seeds. With two copies, 1,000 seeds pass. It has not been shown on real processes.

**Symptom.** Three copies of the operator's state invite and admit desks at the same time, and merge each other's rosters. A desk is revoked by name at one, and stays a member with a key that another gave it.

**Cause.** A roster has no names. A copy recognizes a revoked desk by its first invitation, which differs if two copies have invited the desk separately.
Two copies with nearly the same serial can also take another desk at one index for a new key of their own desk.

**Attempts.** [The fixes of the merges](merges-restore-retired-keys.md) lowered the failures from 23 of 100 seeds. A hash of the name would cover separate invitations, but would let every member test which desks were revoked.

**Test.** `TestThreeCopiesUndoNoRevocation` is expected to fail.
