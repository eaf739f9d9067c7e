# After `recover`, a relay that returned from a revocation stopped relaying

**Found by** an independent test of the operator's tools.

**Symptom.** Its plain `join` spent the invitation, and said that it had not relayed before.

**Cause.** A revoked entry has no address, and the adoption stored that as the role.

**Fix.** The registry keeps its address for the same key. Otherwise the role is unknown, and a relay's plain `join` fails, keeps the
invitation and names `--relay yes`.

**Test.** `TestRecoveryKeepsTheRoleOfARevokedRelay`.

**Cost.** None.
