# A snapshot from before the first roster passed for a new network

**Found by** an independent test of the operator's fixes, by reading.

**Symptom.** It redeemed a used invitation again, and told a desk that had joined since that it was revoked.

**Cause.** A registry without a roster knows no relay to ask, so it was taken to be current.

**Fix.** If [the host shows a snapshot](snapshot-without-evidence.md), such a registry counts as restored, and answers no desk until
`recover`. That entry lists the snapshots that it cannot show.

**Test.** `TestSnapshotFromBeforeTheFirstRosterNeitherAdmitsNorRefuses`.

**Cost.** A state directory that is copied before the network starts needs `recover --no-network`.
