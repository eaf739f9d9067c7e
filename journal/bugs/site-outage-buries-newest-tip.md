# When two desks caught up together, the inbox buried the newest tip

**Closed by checkpoints.** A tip counts as history if its position was listed while the desk was away, whichever link brings it. The test is `TestNewestMessageIsFoundFirstWhicheverWayTheHistoryArrives`. The rest describes the state before that.

**Partly fixed; open** for a desk that gets the tip from the other desk before it has a link to a caught-up node. No tip is lost.

**Found.** By an independent test of [the inbox's order](catch-up-buries-newest-tip.md). Two of 10 desks missed 4,800 tips and then
one more. After their site had been cut off, both listed it last. After a stop and a start, one listed it below 1,461 to 3,520 others.

**Causes.** The link within the site outlasted the outage, and [such a link](suspension-lists-old-tips-first.md) kept every tip from
counting as live. Also, a neighbor that catches up passes its history on in the live stream, where it counted as new.

**Fix.** A tip counts as live if it was offered as live on a link from after the outage, whose neighbor has always reported that it is
caught up. The link that supplies the body does not matter. Only the marks change, and no frame.

**Result.** After a stop and a start, both desks listed the tip first in 5 of 5 runs. After the site's outage they did in 3 of 5. In the
other two, one desk still listed it last. A build with tracing failed in 1 of 5: that desk had logged its first tip before it had
such a link, and the live offer came at the tenth entry.

**Not built.** Removing the mark at the later offer. The entry would move between the pages of a search with `reorder_until`, which could
then skip it, so the store must refuse for positions that a search has listed. The outage would also have to remain one catch-up, and the offers of a
link's first frame must await its status.

**Test.** `TestOnlyANewLinkToACaughtUpNeighborPreventsAHistoryMark`, and the [former script](../one-test-harness.md) `clients/site_outage_buries_newest_tip` with and without `--stop`.
`TestRecentMessageFromANeighborThatCatchesUpIsNoHistory` is the expected failure.

**Cost.** A new tip counts as history if only neighbors that have lagged offer it before its body arrives.
