# An outdated copy with 16 to 32 more revoking rosters undid a revocation

**Found by** the design of [the list of revocations](../revocation-log.md), which left it of [two](no-network-fork-undoes-revocation.md) [earlier](revoked-relays-confirm-recovery.md) bugs.

**Symptom.** An outdated copy of the operator's state gets a higher serial in one of those ways, and signs 16 to 32 more rosters that revoke or replace a key than the network has. Members then took its roster.

**Cause.** A roster lists 32 IDs, and a member took an ID that may have been evicted for an included one.

**Fix.** A member now takes only a roster that shows that it includes the member's own. No list of constant size can show that for every ancestor if any step can fork, but forks happen only between processes.
So each process of the service appends to a branch with a random ID, and a roster names its last 8 branches with their counts. An update passes if it has the member's branch up to the member's count, or has all IDs since their last common branch.
A merge gets a branch of its own. A desk whose branch was evicted refuses, and then reopens with the service's roster if most of its neighbors use that.

| Considered, without building | Why not |
|---|---|
| A new branch only after a detected restoration | A disk image can go undetected |
| Let the neighbors decide whenever 32 IDs have passed | A large network passes them in hours, so every returning desk would depend on that path |
| Keep evicted IDs in revoked entries | A node would have to download each roster that it refuses, and the copies would disagree on more indexes |
| Compare the entries | It misses a key that was revoked and replaced |

**Tests.** `TestForkWithManyMoreRevocationsUndoesNone`, `TestRevocationLogCoversOnlySubsetsAndAllRecentAncestors` and `TestOnlyARosterBeyondTheDesksBranchesAwaitsItsNeighbors`.

**Cost.** A roster grows by up to 68 bytes, so 32 raised tree rates always fit instead of 48. A desk that was away for 8 starts of the service, each followed by a revocation, needs the service to return.

**Limit.** [An image of the service's memory](memory-image-undoes-revocation.md) continues its branch.
