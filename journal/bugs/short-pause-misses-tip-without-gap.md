# A pause under 10 s lost a tip without a gap

An independent test of the receiving side found it, with a retention of 4 s and a pause of 7.5 s.

**Cause.** Only a node that was 10 s behind tested for a gap.

**Fix.** A neighbor's claim beyond what its link has completed starts [the vote on a gap](returning-relays-deny-gap.md), and revokes the pending checkpoints once.

**Test.** `TestRemovalDuringAShortAbsenceGivesAGap`, and `receiver/short_pause_misses_tip_without_gap`. That script awaits a delivery, because a silent neighbor now delays the acceptance beyond the pause.

**Cost.** A lying neighbor can keep a node at 64 probes a second.
