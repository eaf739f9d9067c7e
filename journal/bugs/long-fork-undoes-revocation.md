# Open: an outdated copy with 16 to 32 more revoking rosters can undo a revocation

**Found by** the design of [the list of revocations](../revocation-log.md), which leaves it of [two](no-network-fork-undoes-revocation.md) [earlier](revoked-relays-confirm-recovery.md) bugs.

**Symptom.** An outdated copy of the operator's state gets a higher serial in one of those ways, and signs 16 to 32 more rosters that revoke or replace a key than the network has. Members then take its roster.

**Cause.** A roster lists 32 IDs, and a desk that was away for more cannot tell an evicted ID from a missing one.

| Considered, without building | Why it is no fix yet |
|---|---|
| Refuse a roster that has evicted the desk's IDs | Every desk that was away for 32 revocations would be stranded |
| Compare the entries in that case | It misses a key that was revoked and replaced, and strands a returning desk after a `readmit` |
| Evict no ID while the service lacks a majority | Among revoked or new relays, the outdated copy has one |

**Test.** `TestForkWithManyMoreRevocationsUndoesNone` is expected to fail.
