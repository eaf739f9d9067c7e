# A minority of nearly half whose TCP links were reset accepted tips

An independent attempt to break [the fix for smaller minorities](tcp-reset-minority-accepts.md) found it: 12 of 25 relays accepted 20 of 60 tips, and the majority had no gap for them.

**Cause.** Dials only had to fail to refute a majority. At a reachable share of 48%, about 30% of the first batches stay above −1 nat, and one such moment confirmed the evidence.
Neighbors that suspected a partition themselves still counted as witnesses.

**Fix.** A node that loses half of its outbound links takes no evidence until its dials have shown a majority. And a node that suspects a partition tells its neighbors that it is
not ready, so an acceptance needs six independent tests to err.

**Test.** `TestLargeMinorityHasNoEvidenceAfterItsLinksAreReset`, which failed for 5 of its 11 sizes.

**Cost.** After a large outage, acceptance pauses until the dials have concluded. Colluders with 4 of a node's 8 links can cause one such pause by giving those links up.
