# A tip with many missing predecessors waited for the whole catch-up

On real processes, a desk with 1.5 Mbit/s that had missed 600 tips of a feed and 6,400 others delivered the feed's next tip 161 s after its acceptance.
Two earlier fixes only moved the limit, from 256 predecessors to 32,768, and with checkpoints to 49,152.

**Cause.** The desk followed a channel back from its new tip, and gave each predecessor an urgent slot. At the limit it stopped before the channel's first missing tip, without which it could
deliver none. Those slots also had lower positions than every new tip, so they were requested first, and they left no room for any other channel's predecessors.

**Fix.** The search keeps only positions, 8 bytes each, which the floor bounds (`inbox/trace.go`). Once it has reached the start, it opens slots from the oldest on, 4,096 at a time, and
for the shortest channel first. Only a channel's last 256 were urgent, which [still delayed other channels](other-channels-delay-a-new-tip.md). The others follow all new tips and precede the history.

**Rejected on paper.** Delivering the new tip after a channel gap loses tips that the relays still have. Delivering it before its predecessors breaks P3.

**Test.** `TestChannelWith70000MissedMessagesPrecedesOtherHistoryAndDelaysNoNewMessage`. Before the fix, it had 49,152 urgent slots and delivered nothing of the channel. No run on real processes had that depth.

**Cost.** A predecessor's checkpoint is read twice, and its body is requested only once all checkpoints of the search have arrived.

**What remains follows from P3.** A tip waits for the download of its own predecessors and their checkpoints.
