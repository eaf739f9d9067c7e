# A late verdict declined offers that honest neighbors had made since

An independent test with a misbehaving member found it, by answering a repair's queries late.

**Cause.** A decline dropped all offers of the channel, on answers that were up to 4 s old.

**Fix.** It drops only what a link had offered before its answer. The [comparison](tcp-partition-loses-tips.md) also offers a declined message again.

**Test.** `TestDeclineSparesOffersThatFollowTheAnswer`.
