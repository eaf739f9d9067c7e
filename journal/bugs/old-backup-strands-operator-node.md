# After the recovery from an old backup, the operator's node never took its new key

**Found by** an independent test of the operator's tools.

**Symptom.** The backup precedes `rotate directory` and 8 branches of revocations. After `recover --roster`, all members took the next roster, but the operator's node warned `key_pending` until a restart. Nothing was published, and a single directory accepted no tip.

**Cause.** The node could not check that roster against the backup's, and waited for its neighbors to confirm it. None accepts its old key. A desk had an exception for that, and a node without a join service had none.

**Fix.** Such a node reopens with a `roster_file` that lists its pending key.

**Test.** `TestNodeWithoutAJoinServiceTakesTheRosterOfItsPendingKey`.
