# After a restart, a named token could not cancel its tip

**Found.** By an independent test of the clients, on real processes. `cancel` said `not_found`, and the tip was published.

**Cause.** The owners of receipts were only in memory.

**Fix.** The outbox stores a nonce and its MAC under the token's key with each record, and random bytes for `api_token`. The disk has no such key, so it does not show the owner.

**Test.** `TestReceiptKeepsItsOwnerAcrossARestart`.

**Cost.** 16 bytes for each record. Only `api_token` can cancel a tip that an earlier release has stored.
