# A minority whose TCP packets were dropped accepted tips for 6 s

An independent test of the core found it: among 20 of 60 relays, one or two accepted tips after the cut. The documents admitted those 6 s, but the tips were lost without a gap if the partition outlasted retention.

**Cause.** Five neighbors on the node's own side were a quorum while the other links were silent and had not timed out yet.

**Failed attempt.** Waiting only while two links were silent. With a minority of 40%, two of five networks had a node with seven links on its own side.

**Fix.** Evidence counts once every outbound link has sent something after it. If one stays silent for 4 s, the evidence of that time is discarded and taken again.
By then the neighbors behind the cut [are no witnesses](bug-large-tcp-minority-loses-tips.md).

**Test.** `TestMinorityHasNoEvidenceWhileItsLinksAreSilent`.

**Cost.** One silent neighbor delays evidence by up to 4 s, which the 7 s between the checks of an anonymous channel should hide. At first [two could add up without a bound](bug-two-neighbors-stop-acceptance.md).

**Limits.** By calculation, 0.015% of a minority of a third have all 8 links on their own side, and can still accept for about 3 s. So can a node whose cut begins during an exemption from that wait.
`TestMinorityWithAllLinksOnItsSideHasNoEvidence` is expected to fail. Only a sample of dials before every acceptance would tell such a node.
