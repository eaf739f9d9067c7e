# A closure reported a key as erased that a pending tip still held

**Found.** By an independent test of erasure. `channel close` said that the key was erased, and the outbox still had it.

**Cause.** A pending renewable tip keeps its key by design. The command and the web inbox claimed the erasure regardless.

**Fix.** Both now say that the key can stay while a tip is pending.

**Test.** `TestClosureWithPendingTipsClaimsNoErasedKey`.
