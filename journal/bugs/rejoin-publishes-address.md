# A desk that had joined with `--relay no` got its address published at its next join

**Found by** an independent test of the operator's tools.

**Symptom.** Its first join had been cancelled before a roster listed it.

**Cause.** The earlier choice was derived from the roster, and no entry counted as consent.

**Fix.** `join` records the role and port in `node.toml`. A desk that joins again offers to relay only if that record, or else its
roster entry, says that it relays.

**Test.** `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin`.

**Cost.** Two new optional keys in `node.toml`, which earlier releases refuse.
