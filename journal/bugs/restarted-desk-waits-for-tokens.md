# A restarted desk waited for tokens behind desks that had some

**Found.** While looking for the cause of [busy answers 45 s after a return](../cost-of-checkpoints.md#with-the-tree-of-eleven-layers).

**Cause.** The issuer lowers a request's priority by what its member has drawn. It did so for a first request too, although a restart loses the stock. Among 1,000 desks, the wait was up to 12.5 s.

**Fix.** A first request has the highest priority, once per member and cycle as before.

**Test.** `TestRestartedMembersAreServedFirstAtTheIssueRate`.

That does not explain those busy answers. In three traced runs, all 11 came from desks that had been served since their start, and had no token to spare. A restarted desk begins with 8 tokens,
and gets more only in its turn. An issuer that signs 128 tokens a second needs 76 s for a turn among 1,000 desks, and up to 21 s for a first batch.
