# Open: a tip that few neighbors delivered is declined without a gap

Found by an independent review of changed tests.

If a tip's predecessor is unobtainable and at most `fault_bound` of a node's neighbors have delivered the tip, the node ends with neither the tip nor a gap. Whether its sender can report it as accepted is not established.

The first fix of [declines without a gap](bug-declined-tip-leaves-no-gap.md) needed only a quarter of the neighbors. [Two forgers](bug-two-forgers-cause-time-gaps.md) could then cause recurring false gaps, and the two cases look alike.
Its test was changed from two holders to four when the threshold rose. The review rejected that, so the old case is kept.

Expected failure: `TestDeclinedOrphanThatTwoNeighborsHaveDeliveredGivesAGap`.
