# An issuer that served only a few desks narrowed down the senders

**Found.** The documents listed it as a limit.

**Cause.** Relays reported only whether they had ever been served, so one batch for everyone let the chosen desks spend
without limit.

**Fix.** During a flood, probe replies also say how long the relay's request has been unanswered. A wallet drops a batch if
most relays have been waiting since before its previous one. Its requests do not change, so the issuer cannot see that.

**Rejected.** Spending only while most relays have a recent batch. A dead or slow directory would then stop all desks,
although their stocks reveal nothing.

**Tests.** `TestMemberThatAloneIsServedGainsFewTokens`, `TestSlowHonestIssuerStillSuppliesAMember`.

**Wrong first.** The wait used spare bits of the reply's flags. An independent test showed that this cut off desks of the previous
release, which drop such replies; it now travels in the low bits of the local time
(`TestTokenWaitSetsNoFlagThatEarlierReleasesReject`). The wallet also dropped 56 tokens of its first stock after an outage of an
honest directory; that stock is now exempt (`TestFirstStockIsKeptWhileOthersReportAnOutage`).

**Cost.** A member that an honest issuer serves twice in one turn of over 2 minutes loses the second batch. A member can still
double its share by claiming a restart.

**Result.** Among 9 real relays that always needed tokens, a firewall kept the issuer's replies from all desks but one. From 200 to
260 s that desk stored 113 tips before the fix, 8 after it, and 119 without the firewall (one run each).
