# `revoke` succeeded on a restored snapshot, and the desk stayed a member

**Found by** an independent test of the fixes.

**Symptom.** The desk had joined after the snapshot, and `recover` adopted it without a name.

**Cause.** `revoke` asked the service only for a desk that had an entry.

**Fix.** It asks for every desk once the network has started, and so fails on a snapshot until `recover`.

**Test.** `TestRevocationThatNoRosterCanCarryIsReported`.

**Cost.** Cancelling an invitation while the service is down exits with 1, although it is stored.
