# A relay with a lost host's longer roster serves a revoked desk at each restart

**Found by** a test of [the previous fix](stale-relay-serves-revoked-desk.md).

**Symptom.** The relay was restarted five times while the join service was unreachable, and a revoked desk fetched a later tip from its log, in 2 of 2 runs.
A relay of an earlier release serves such a desk all the time.

**Cause.** The conflict rests on the present offers of a quorum of outbound neighbors, and a starting node accepts links before it has dialed.
A node that loses that quorum forgets the conflict too.

**Failed attempt.** A build served nothing for its first 8 s unless a quorum of outbound neighbors had named their rosters. It passed the script in 3 of 3 runs.
It failed three tests of gossip, among them `TestInboundNeighborsAreNoEvidence`, because every starting node without that quorum then withholds tips.
It also leaves the leak at a relay that lacks the quorum for longer.

**Fix.** The node stores the conflicting certificate, and keeps it until a quorum of neighbors has its own roster.

**Test.** `TestConflictingRosterSurvivesARestart`. No independent test has run this fix, and no result on real processes is recorded.
