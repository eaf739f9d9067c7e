# Open: an image of the service's memory can undo a revocation

**Found by** the design of [the branches of the revocations](long-fork-undoes-revocation.md).

**Symptom.** The service has revoked a desk or replaced a key since its start, and its host is then resumed from an image of its memory. The original revokes a desk. The image gets a higher serial, which takes a single directory or
[false confirmations](no-network-fork-undoes-revocation.md), and lists 32 more IDs than the original. Members take that roster. With fewer IDs, they refuse it.

**Cause.** Both processes extend one branch, so only the last 32 IDs tell them apart.

**Why it stays.** The image cannot know that it is a copy, so any revocation can start a fork. A certificate that shows each of its n ancestors and no sibling then needs space in proportion to n, and it has 1,024 bytes.
A new branch after each loss of the majority would cover most images, but a host with a bad link would soon evict the branches of desks that are away.

**Test.** `TestMemoryImageWithManyMoreRevocationsUndoesNone` is expected to fail.
