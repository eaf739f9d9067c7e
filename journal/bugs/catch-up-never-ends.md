# A desk with 10 Mbit/s never caught up at peak

**Found by** an independent test of overload, and again after the change to checkpoints by the long fault test `10MbitAtThePeakRate`.

**How it showed.** After a stop of 20 s during 12 feeds, the missing tips grew from 4,325 to 25,287 in 2 minutes.

**Cause.** Every new tip of a long channel was downloaded when it was offered, found the 2,048 held bodies full of earlier ones, and was discarded. That took two thirds of the link.
The held bodies also displaced each other, because the node requested as many as it could hold, beside those in flight.

**Fix.** The node requests only 1,536 bodies that must wait. While it has those and fetches history, it declines unlisted offers as a download budget does. Their listings then show which new tips
it can deliver. A directory declines nothing, and neither does a node without fresh checkpoints.

Before checkpoints, the receiver named its postponed channels to its neighbors. Requesting all history first would delay every new tip by the whole catch-up.

**Cost.** During such a catch-up, a single tip arrives after its listing, and a relay forwards it only then.

**Tests.** `TestCatchUpDownloadsTheNewMessagesOfLongChannelsOnce` and that fault test.

## A short history delayed new tips

`NewTipPrecedesAShortHistory` failed for another cause. A neighbor sent up to 32 missed checkpoints as heads, whose tips are urgent and fetched oldest first. In a quiet network those cover a minute, so a new tip
waited behind 980 old ones. `selectHeads` now also omits the replicated checkpoints if they span over 10 s. The test is `TestOldHeadsDoNotMakeAShortHistoryUrgent`.
