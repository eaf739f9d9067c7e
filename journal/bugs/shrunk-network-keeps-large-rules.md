# A network that shrank below 1,000 members kept charging channels

An independent test of large networks revoked one of 1,000 members. An outage of 30 s then still ended a channel, although outages are free below 1,000 members.

**Cause.** `Roster.IsLarge` counted revoked members. The parameters and the status count active ones.

**Fix.** It counts active members too. Charges from before the revocation stay.

**Test.** `TestRevokedMembersDoNotMakeANetworkLarge`. The fix costs nothing.
