# Open: a webhook with two desks can miss a retraction

**Found.** By an independent test of the clients, from reading.

**Cause.** With a query, `forward` drops an amendment that precedes its tip, and relies on that tip's field `amendment`. A webhook that has the tip from another desk, which then fails, discards the post by its idempotency key.

**Failed attempt.** 29d53b1c fetched the earlier amendment and posted it just before its tip. That broke the promised order with one desk: a fault campaign had 5 such posts among 2,468 accepted tips. It is undone.

**Rejected.** A key that includes the amendment would make a second story of a repeated tip.

**Left to try.** Most such amendments come from a catch-up. The command could wait at one until the log is complete, which delays the newer tips.

Expected failure: `TestRetractionThatPrecedesItsMatchingTipIsPosted`.
