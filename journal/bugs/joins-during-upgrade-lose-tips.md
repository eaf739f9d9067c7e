# Relays that joined during an upgrade formed a second network

**Found by** an independent test of the operator's tools.

**Symptom.** The operator had upgraded first, and nine relays joined before the four desks had. Both sides answered 201.

**Cause.** That of [the unspread roster](unspread-roster-splits-network.md).

**Fix.** The same. The joins are recorded, and are listed once the directory node has reached a relay.

**Test.** `TestNewKeyGetsNoRosterThatTheRelaysLack` and `TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork`.

**Cost.** None beyond that.
