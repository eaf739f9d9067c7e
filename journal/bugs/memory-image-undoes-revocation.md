# Open: an image of the service's memory can undo a revocation

**Found by** the design of [the branches of the revocations](long-fork-undoes-revocation.md).

**Symptom.** The service has revoked a desk or replaced a key since its start, and its host is then resumed from an image of its memory. The original revokes a desk. The image gets a higher serial, which takes a single directory or
[false confirmations](no-network-fork-undoes-revocation.md), and lists 32 more IDs than the original. Members take that roster. With fewer IDs, they refuse it.

**Cause.** Both processes extend one branch, so only the last 32 IDs tell them apart.

**Partial fix.** The service starts a new branch once its node has seen a jump of over 6 s in its own clock or in network time (`TestMemoryImageStartsABranchAfterAJumpOfTime`). A pause of the host thus costs one of the 8 branches, if a revocation follows.

**Why the rest stays.** An image that is resumed within seconds, or revokes while it is cut off with its old time, has the same inputs as the original. So any revocation can start a fork. A certificate that shows each of its n ancestors and no sibling then needs space in proportion to n, and it has 1,024 bytes.
A new branch after each loss of the majority would cover most images, but a host with a bad link would soon evict the branches of desks that are away.

**Test.** `TestMemoryImageWithManyMoreRevocationsUndoesNone` is expected to fail.
