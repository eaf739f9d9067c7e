# Open: The only directory of the previous epoch can forge two gaps, unless it has handed over

**Found by** a review of the checkpoints.

**Symptom.** Every node records a time gap. A report that was dated in the future also outranked all true ones, and further reports gave a gap every 10 s.

**Cause.** A report of a loss needs a quorum of the epoch that it belongs to, and the keys of the previous epoch never retire. A network usually starts with one directory, and its second epoch has four.
That one directory can therefore sign a head with invented replicated positions at any later time.

**Fix, in part.** `appoint` gives a running single directory the epoch first. It adopts that only if it has declared nothing replicated after the base, and signs nothing afterwards.
Such an epoch is marked as a handover, and refutes every report of later positions. After three refusals, `appoint` signs an ordinary epoch and warns, so no real loss is hidden.
The mark is in the low bits of a time, because a new field would keep nodes of the earlier release from parsing the epoch.

Without a handover, three rules bound the harm:

- Reports are ordered by their epoch first, so a forged one hides no loss of a later epoch.
- A single directory's second gap reaches up to a checkpoint of the present epoch that most relays have confirmed. No true report is later, so a node records no third.
- A report that is dated in the future awaits its date or such a checkpoint. Ignoring it would hide a real loss after a step back of network time, and ending its gap at the node's own time left a true gap too short, as a review found.

Without a handover, the key can also report [a fork](fork-loses-tip-without-a-gap.md) within its own epoch, for two more gaps.

**Why the first gap must remain.** Take two runs under the default fault bound of 35%. In the first, the directory is honest and cut off from the operator. The faulty relays and just over 15% of honest ones confirm
a tip to it, and the faulty ones then keep silent. The tip is accepted, and the epoch voids it. In the second, the directory is corrupt and signs the same header, and those 15% are colluders who behave as in the first.
Every other node sees the same in both runs, and must record a gap in the first. Only a statement of the directory itself separates them, which is the handover.

**Tests.** `TestOnlyACompleteHandoverRefutesALoss`, `TestForgedLossEndsInThePastAndHidesNoLaterOne`, `TestGapCoversATrueLossThatIsAheadOfTheNodesTime` and `TestSingleDirectoryForgesAtMostTwoGaps`. Expected failure: `TestOnlyDirectoryOfThePreviousEpochCannotForgeALoss`.

**Cost.** Two more calls when a single directory is replaced. After two true reports of its loss, the second gap is longer than necessary.

That directory's key can also [prove a fork](fork-loses-tip-without-a-gap.md) of its own term, unless it has handed over. That gives at most two more gaps, which end with the term.
