# Open: A fork within one epoch can lose a tip without a gap

**Found by** a review of the tests of the chain's branches.

**Symptom.** Two directories are corrupt or rolled back at once, and sign a second branch. If the holders of an accepted tip of the first return after its hour has closed, the other nodes get neither the tip nor a gap.

**Cause.** A report of a loss is a signed header that a later *epoch* voids. Within one epoch, a node cannot tell a header of an abandoned branch from an old one of its own, because it has dropped the checkpoints below the floor.

**Options.** None is built yet.

| Option | Verdict |
|---|---|
| Take any header of the present epoch as a report | Every member has such headers, and could cause gaps at will |
| Gossip two headers that conflict | A holder that returns late has no header of the other branch at its own height |
| The directories compare the header's `IndexHash` with their index, and a quorum signs the loss | Sound, and needs no further storage. It needs a way from any member to the directories, and a new kind of report on the wire |

The loss itself cannot be prevented: two quorums of four share only two directories.

Expected failure: `TestTipOfAnAbandonedBranchIsListedAgainOrCausesAGap`.
