# A merge damaged the registry if both copies had admitted one key

**Found by** an independent test of the operator's tools.

**Symptom.** A desk had run `join` before a snapshot, and got different indexes at the two copies. After `recover --roster`, every command failed with `registry.db is damaged`.

**Cause.** The merge gave the other copy's index a placeholder with the same key, and moved the key's claim to it.

**Fix.** A merge matches desks by their keys first, and fills the second index with a revoked entry. Each recovery also checks the registry before it commits, so a faulty merge changes nothing.

**Test.** `TestMergeTakesOneKeyAtTwoIndexes`.
