# An epoch that arrived after the history voided accepted tips without a gap

A partition hid a new epoch in a minority, and the majority accepted tips under the old one for longer than the history. At the heal, everybody took the epoch. The majority pooled only the messages above its floor again,
whose predecessors were gone, and nothing told the minority.

| Option | Result |
|---|---|
| Refuse an epoch that voids positions below the floor | Not built. Each node has its own floor, so those that lag or join would take it, and the network would stay split |
| The directories declare a gap if their first proof comes long after the appointment | Not built. It rests on the operator's clock, and gives every slow appointment a gap |
| Gossip the void head if its floor is above the valid end | Not enough. A pooled message can also be dropped, as an orphan or for lack of a token |
| Gossip it also when such a message leaves the pool unlisted | Chosen |

**Fix.** A node then [reports a loss](../../docs/protocol.md#new-epochs). Every node stores the latest report and sends it once on each link, so one that was away gets the gap too.
The gap can be needless, because one node's pool does not show that no other has the message.

**Second fix.** The report needed the keys of its term, which an epoch of another lineage lacks. It now carries its own epoch (`TestLossUnderASharedEpochNumberCausesAGap`).
Nodes also [offer the tips below the floor again](../forks-and-epochs.md), so the gap usually comes with all of its tips (`TestLateEpochListsALongChannelAgain`).

Tests: `TestAbsentPeerGetsAVoidMessageOrAGap` and `TestOnlyASignedHeaderWithVoidReplicatedPositionsCausesAGap`.
