# A webhook with two desks could miss a retraction

**Found.** By an independent test of the clients, from reading.

**Cause.** With a query, `forward` dropped an amendment that preceded its tip, and relied on that tip's field `amendment`. A webhook that had the tip from another desk discarded the post by its idempotency key.

**Fix.** Before the first tip of an author, the command fetches an earlier amendment and posts it under its own ID.

**Rejected.** A key that includes the amendment would make a second story of a tip that is repeated after a crash.

**Test.** `TestRetractionThatPrecedesItsMatchingTipIsPosted`.

**Cost.** One lookup for each matching tip that is already amended.
