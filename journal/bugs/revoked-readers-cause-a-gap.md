# Open: readers that were revoked since a backup can give every desk a gap

**Found by** an independent test of [the count of earlier relays](pending-roster-hides-loss.md), which causes it.

**Symptom.** Four readers are revoked after the backup of a single directory with four further relays. Its host is lost while another roster is pending. After `recover` and `appoint`, every desk has a gap, although nothing is missing.

**Cause.** The restored host never sees the rosters in between, and a revoked entry does not show whether it has relayed. So those members count as lost relays.

**Attempts.** The version before did not count them, and lost an accepted tip without a gap. A relay count in each checkpoint would settle both, and has not been built.

**Test.** `TestReadersThatWereRevokedSinceTheBackupCountAsNoRelays` is expected to fail.
