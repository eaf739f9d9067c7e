# A fork within one epoch lost a tip without a gap

**Found by** a review of the tests of the chain's branches.

**Symptom.** Two directories are corrupt or rolled back at once, and sign a second branch. If the holders of an accepted tip of the first returned after its hour had closed, or after the floor had passed the fork, the other nodes got neither the tip nor a gap.

**Cause.** A report of a loss was a signed header that a later *epoch* voids. Within one epoch, a header of an abandoned branch looks like an old one of the present branch.

**Fix.** The proof is a pair of signed headers of one epoch that contradict each other (`chain.Conflict`), which every node can verify alone and nobody can forge without a quorum's keys.

- A node keeps the head after which it has skipped heights, and compares it with the checkpoints that it takes next. It reports the pair if a tip of its branch leaves the pool unlisted, lies below its floor, or was never fetched.
- If the floor has passed that head, the node shows it to its neighbors. Each keeps heads that followed a stall of the chain. Most relays confirm only one branch at a time, so the prevailing one has stalled while the other accepted tips, and its next head is later than the holder's but no higher.
  The holder then also offers its tips again, which saves them while their hour is open.

| Option | Verdict |
|---|---|
| Take any header of the present epoch as a report | Every member has such headers, and could cause gaps at will |
| The directories compare the header with their index, and sign the loss | It needs a way from any member to the directories, and a header that nodes of the earlier release cannot parse |
| Let the follower take a different `HistoryHash` at one position for a conflict too | Built. A node then waited for a later confirmation where the check of the ancestors had sufficed, and `TestPositionsOfAnAbandonedBranchAreUndone` failed |

**Second fix.** At first, nodes took no conflict from a single directory of an earlier epoch, which can sign one alone. An independent test appointed that directory again after a fork, and the loss was silent.
Such a conflict now counts, but causes at most two gaps, which end with that directory's term. A directory that has handed over to other keys is still refused: one corrupt directory suffices to forge its conflict, and a true one also needs a rollback of most relays.

**Third fix.** An epoch also dropped an earlier one's keys if it appointed the same directories again, as a review found. Nodes now verify such a conflict with the present keys, which could forge one of the present epoch anyway (`TestConflictOfReappointedDirectoriesStaysValidBelowTheFloor`).

**Fourth fix.** Nodes kept only the last 64 stalls, so ordinary elections displaced the proof, and one corrupt directory could do that in about an hour. They now also keep the 64 longest of the earlier ones.
A restoration stalls the chain from its snapshot until the restart, which is usually far longer (`TestShorterStallsDoNotDisplaceTheProofOfAFork`). Signers that [change their indexes](reordered-directories-hide-fork.md) now count too.

**Tests.** `TestTipOfAnAbandonedBranchIsListedAgainOrCausesAGap`, `TestPeerThatIsAwayDuringTheReportOfAForkGetsOneGap`, `TestOnlyTwoSignedHeadersOfDifferentBranchesCauseAGap`, and on real processes `TestTipOfAnAbandonedBranchIsListedAgainAndReported`, which needs `-long`.

**Cost.** Version 4 of the manifest, which grows by 2.5 KB and by 0.6 KB per stall, up to 128. An extension field of the frame. The gap has no start, and the holders record it too. After a real fork, any member with a header of each branch can cause that gap, even if no tip was lost.

**What no node can learn.** The loss itself cannot be prevented, because two quorums of four share only two directories. These cases also leave no gap:

- Every machine that knew of the tip is rolled back. All disks then equal those of a run in which the network was only down, and the tip was never sent. A gap in one run is a gap after every outage.
- The holder returns after the signing keys are retired: a single directory has handed over to other keys, or two further appointments have replaced the signers and the floor has passed that epoch.
  Its report is then exactly what those keys can forge without any fork. A rule that gives a gap in one case gives it in the other, and keys are retired so that their thieves can cause none.

**Open.** The holder returns below the floor, and no stall contradicts its head: 64 later stalls and 64 longer ones have displaced that one, a crash has lost it, or the prevailing branch was already higher, as two corrupt directories can arrange.

No rule for the present messages closes that. Any stall can hide a fork, and their number has no bound, so a node with bounded storage has forgotten some. A head from such a time then looks the same whether or not it was abandoned.
The node can ignore it, which is this bug, or record a gap. But every desk that returns beyond the history shows such a head. All desks would get a gap for each of those returns, and any member could cause more.

Only the directories' index decides the question for any head, by its `IndexHash`. That needs a new wire version: gossip must carry the head to the directories, and a quorum must sign that it is abandoned.
By reading, a report whose head lies in the future also hides those of a second fork in the same epoch until that date. That takes a forging quorum, or two forks and a step back of network time.
`TestHolderThatReturnsBelowTheFloorAfter128LongerStallsCausesAGap` is expected to fail.

**Measured.** `radio-desks.toml` with 150 peers and the seeds 1 to 3 has no fork, and gave the same deliveries, latencies and bytes per payload byte before and after the first fix.
