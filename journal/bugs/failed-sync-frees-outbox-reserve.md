# One failed sync on a full disk freed the outbox's reserve

**Found by** reading, in an independent test of the store.

**Symptom.** After one `EIO` on a full disk, another program could take the blocks that the erasure of tips and keys depends on.

**Cause.** An exchange renames the reserve to the temporary file, and the cleanup after an error deleted that file. It also deleted the replaced outbox if zeroing it failed.

**Fix.** Both go through `recoverReserve` first, which zeroes such a file and makes it the reserve again. If that fails too, they are still deleted, because they may hold an erased key.

**Test.** `TestOneFailedSyncOfAnExchangeKeepsTheReserve`.

**Two related suspicions were no bugs.** The reserve is not synced, but a desk that has lost it erases in place, as `TestErasureAfterAnUpgradeNeedsNoFreeSpace` shows.
And a reserve without its margin has no room for a new outage record of 16 bytes. But a full disk is itself one outage, which is recorded at its end, and every erasure frees over 100 bytes.
