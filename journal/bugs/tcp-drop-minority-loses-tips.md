# A minority whose TCP packets were dropped accepted tips for 6 s

**Closed by checkpoints.** A desk accepts only once the directories have proven that most relays have synced the tip, so its own neighbors decide nothing.
In `TestTCPMinorityWithAllOfASendersNeighborsAcceptsNothing`, a sender, its 8 neighbors and all directories lose their TCP traffic to the majority for longer than the history. The rest describes the state before checkpoints.

An independent test of the core found it: among 20 of 60 relays, one or two accepted tips after the cut. The documents admitted those 6 s, but the tips were lost without a gap if the partition outlasted retention.

**Cause.** Five neighbors on the node's own side were a quorum while the other links were silent and had not timed out yet.

**Failed attempt.** Waiting only while two links were silent. With a minority of 40%, two of five networks had a node with seven links on its own side.

**Fix.** Evidence counts once every outbound link has sent something after it. If one stays silent for 4 s, the evidence of that time is discarded and taken again.
By then the neighbors behind the cut [are no witnesses](large-tcp-minority-loses-tips.md).

**Test.** `TestMinorityHasNoEvidenceWhileItsLinksAreSilent`.

**Cost.** One silent neighbor delays evidence by up to 4 s, which the 7 s between the checks of an anonymous channel should hide. At first [two could add up without a bound](two-neighbors-stop-acceptance.md).

**Open.** By calculation, 0.015% of a minority of a third have all 8 links on their own side, and have evidence for about 3 s more. So can a node whose cut begins during an exemption from that wait.
`TestMinorityWithAllLinksOnItsSideHasNoEvidence` is expected to fail. A new tip is safe, because its first check comes 3 or 4 s after its release: with 19 moments of the cut among 30 peers of the unit tests,
none had evidence after 2.8 s, and 4 after 2.5 s (`TestMinorityWithAllLinksOnItsSideLosesItsEvidenceBeforeTheFirstCheck`). That leaves a tip that reaches the neighbors late, just at the cut.

**Failed attempt.** Evidence counted only if the quorum was still ready 4 s later. That test then passed, but 33 others of gossip failed, among them `TestAlternatingSilencesDelayEvidenceOnlyOnce` and
`TestSilenceDoesNotAddToLateAcknowledgements`: the wait adds to the delay that colluders can cause, which must stay within what an anonymous channel's checks hide.
