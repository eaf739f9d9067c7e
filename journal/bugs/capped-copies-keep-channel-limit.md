# A capped copy count kept the channel limit of more copies

**Found by** an independent test of the [copy limit's fix](window-exceeds-copy-limit.md), by reading.

**Symptom.** With a `fanout` of one leaf, a window has one copy whatever `min_copy_count` says. A roster of the second release permits 9, 11 and 23 broadcasts
for that shape among 1,000, 2,000 and 50,000 members, where the exact model now names 5.6%, 5.5% and 6.4%. `set` also accepted a count that it then ignored.

**Cause.** Nodes applied the cap, and only an upgraded operator computed the limit again.

**Fix.** If the cap is below `min_copy_count`, a node limits its channels to the leak budget itself: 7, 9 and 18 for that shape. `set` refuses such a count.

**Test.** `TestChannelLimitFollowsACappedCopyCount`, `TestSetRefusesACopyCountThatTheFanoutCaps`.

**No bug.** Two root cells get one round per window, for which the exact model names at most 4.0% at the limit. Two and three leaves stay below 4.7% at their old limits.
