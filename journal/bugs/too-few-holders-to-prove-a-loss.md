# A loss that few relays knew of left no gap

The chain records every accepted tip, and each directory stores its body, so a loss needs a quorum of the directories as well as all honest holders. It then showed only if the operator passed `--discard-history`.

**Invariant.** An epoch implies that nothing was accepted after its base, and that everything before it can be fetched. Without evidence for both, it must carry a gap.

**Fix.** Once a quorum of the directories is lost, `appoint` needs half of the relays to have followed the chain since its head without a restart, because a process's memory is not rolled back with its disk.
Otherwise the epoch has a gap from the replicated time until now, and voids nothing more. If a replicated position has no holder, the command discards the history. Later epochs carry the gap on: a desk that missed that one epoch used to get none.

The price is a needless gap if most relays merely restart while the directories are lost. A relay that falsely claims a tip delays its gap until the floor passes it.
If all directories and all holders are rolled back to one moment, no epoch is needed and nothing records the loss: that state equals an outage.

No check of a claim can remove that delay. A relay that proves to the operator that it has a tip can still withhold it from all others.
Only more claims than there can be colluders would be safe, but discarding the history below that number loses the tips that a few honest relays hold. Meanwhile every node reports the position as missing.
The needless gap has no remedy either: relays that have restarted give the same answers whether or not their disks were rolled back with the directories', and in the second case the gap is true.
Nor has the gap after a fork or a late epoch. Its proof is a signed head, which does not name the tips of its branch, and whose holder may have dropped their checkpoints. A desk that was never on that branch cannot tell whether it has them all.
[Relays that had only lost their links](lost-links-cause-a-gap.md) no longer cause one.

Tests: `TestEpochHasAGapUnlessTheRelaysRuleOutALoss`, `TestEpochThatDiscardsTheHistoryCausesAGap` and, on real nodes without the flag, `TestNetworkContinuesAfterMostRelaysHaveLostTheirData`.
The simulator's operator still decides by its own knowledge of the disks.

## Before checkpoints

A random fault schedule found it, beyond the fault bound. A third colluded and a third had full disks when a tip was accepted, and its honest holders were then rolled back.
Snapshots of whole machines and missing watermarks have the same effect, because those relays do not know of their loss.

**What was done.** The [comparison](tcp-partition-loses-tips.md) restores whatever one honest node still holds, a relay with a new log no longer denies a loss, and a relay whose
disk hangs does not count toward the majority that accepts. The schedule `too-few-holders-to-prove-a-loss` still failed with 14 of the seeds 1 to 24.

**Fixed: split votes.** A trace of the votes showed that two of those seeds were not impossible cases. About 30 to 42% claimed the loss, so some nodes proved it, and the others refuted it
just before the first ones would have tipped their vote. A vote in which over 25% claim now has a second count (`TestContestedClaimIsCountedTwice`), which can hold the stored progress for 16 s more.
The same trace showed several gaps of a few milliseconds for one loss, so a gap now ends at a whole second (`TestOneLossOfAllLogsGivesEachNodeOneGap`).

**Failed attempt.** A node that knows that the network has run counted the abstentions of old relays as claims. That about halved the nodes without a gap, but 13 of the 24 seeds still failed,
because the nodes with new logs cannot use that rule. It would also let liars add up with relays that start late. It was not kept.

**Why no rule fixes the rest.** Acceptance needs half of the relays, so with a third colluding, a sixth can be all honest holders. With seed 5, 19% claim, 40% deny, 28% abstain and 12% are silent.
A new network with 19% liars and 12% down, which is within the bound, gives a node with a new log the same replies. A gap there would let any colluders end every returning desk's channels.
Listing the lost keys would not tell the cases apart, because liars can sign messages. If no relay knows of the loss, the state is that of an ordinary outage.

Since [acceptance waits for all neighbors](hanging-syncs-lose-accepted-tip.md), 1 of 48 seeds shows the bug, where 13 of 24 did.
That only moved the acceptance behind the rollback: in a second schedule, with the rollback 8 s later, 12 of 16 do.
