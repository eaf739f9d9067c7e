# A late tip expired during an absence, without a gap

An independent test of the core found it: a tip waited 16 hours at its sender, and a reader was away for the next 10.

**Cause.** An expired announcement was dated by its signed hour, which preceded the absence.

**Fix.** It is dated by its expiry, and [enough neighbors'](expired-keys-cause-time-gap.md) announcements give readers a gap. Any member can release a message just before it expires, so that gap ends no channel.
An absence of a whole lifetime now goes through [the vote on a gap](returning-relays-deny-gap.md), because relays claim their expired entries like removed ones. One liar could
cause that gap before.

**Test.** `TestLateMessageThatExpiresGivesAGap` and `TestTwoNeighborsWithAnExpiredMessageCauseNoGap`.
