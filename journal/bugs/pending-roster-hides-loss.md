# A new epoch lost an accepted tip without a gap if the newest roster had fewer relays

**Found by** an independent test of [the fix for needless gaps](lost-links-cause-a-gap.md), which had exposed it.

**Symptom.** Five of nine relays accepted a tip in a partition and were lost, while the revocation of two of them was pending. After `appoint`, the four survivors had neither the tip nor a gap.

**Cause.** `appoint` ruled out a loss because four of the newest roster's seven relays had run. The directories had counted a majority of the nine.

**Fix.** Half of the relays of the largest roster since the last checkpoint must have run. The registry records the relay counts of replaced rosters for that.
The tester also saw, by reading, that half of a sample of 128 proves little. The sample's share is now lowered by three standard deviations.

**Failed attempt.** The first fix counted every revoked member as a relay if the roster was no longer stored. An independent test showed a false gap after a plain restoration.
The second missed a roster between a backup and the adopted one, as that test showed too. At such a step, each member that was revoked meanwhile then counted as a relay, which [was still too little](unseen-roster-hides-loss.md).
That gave a false gap in `RevokedMajorityReturnsAfterTheBackup`, until the registry also recorded which rosters it has counted (`TestAdoptedRosterThatTheNodeNeverStoresProlongsNoRelayCount`).

**Tests.** `TestHalfOfTheNewestRosterRulesOutNoLossUnderTheEarlierOne`, `TestRegistryKeepsTheRelayCountsOfReplacedRostersAndCountsNoReader` and `TestHalfOfASampleRulesOutNoLoss`.

**Cost.** After a lost quorum, a large network gets a gap unless up to 63% of its relays have run, where half were enough.
