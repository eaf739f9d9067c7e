# A channel gap can name a tip that the reader has

**Closed by checkpoints.** A listing names its predecessor's position, and a desk stores which positions lie in its gaps. That is bounded state, so the argument below was wrong:
it assumed that only the receiver can know a channel. The test is `TestIdleChannelGetsNoGapAfterItsKeyIsGoneAndTheDeskHasRestarted`.
By reading, a needless channel gap now needs over 4,096 time gaps, or a predecessor that was delivered just before the absence in which it was listed. The rest describes the state before checkpoints.

The second release's documents listed it as a limit.

**Cause.** A node drops a tip's key after about two lifetimes. If the channel continues later, and the node has had a time gap since, it cannot tell whether it delivered the predecessor. It records a channel gap.

**Why no fix is possible with bounded storage.** Any channel can continue at any time. A node with a time gap must therefore know, of every channel that it has ever seen, whether it has the latest tip. At the peak rate
that is 17 million new channels a day. With less state, two nodes have the same disk although only one has the tip, and a missing gap at one is worse than a needless gap at the other.

**Partly fixed.** A time gap that began after the last possible version of the predecessor had expired no longer counts (`TestIdleChannelGetsAGapOnlyIfATimeGapCanCoverItsMessage`).
The log stores only the end of its time gaps, so that holds until the next restart. It was not run on real processes.

Expected failure: `TestIdleChannelGetsNoGapForADeliveredMessage`. A single liar's gap after a long absence, listed with it, [is fixed](late-tip-expires-without-gap.md).
