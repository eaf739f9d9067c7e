# A desk that was only away demanded a merge, which shut out all newer members

**Found by** an independent test of [the branches of the revocations](long-fork-undoes-revocation.md), which caused it.

**Symptom.** A desk that had missed 8 branches told the operator to run `recover --roster` with its rosters. That command left every later member `unconfirmed`, two directories among them.

**Cause.** The warning and the import took an evicted branch for a missing one. The merge then assumed that the old roster had evicted revocations of those members.

**Fix.** The registry keeps all its branches, and refuses to merge an ancestor. A restored registry that lacks the branch merges only the revocations that the roster shows. The desk's warning now says that it waits for the service.

**Test.** `TestMergeOfAnOldAncestorShutsOutNoMember`.
