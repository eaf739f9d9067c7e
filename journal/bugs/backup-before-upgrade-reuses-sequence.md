# Deleting the nonce file did not protect a copy from before the upgrade

An independent test of [the nonce](restored-outbox-reuses-sequence.md) restored a whole desk that was copied under the previous release, and followed the
documented remedy. A reader got 1, 2, 2.

**Cause.** An older outbox without a nonce file is also what an upgrade leaves, so its channels continue.

**Fix.** A nonce file with any other content marks every outbox as restored, and the remedy is to write such a file. The test is
`TestOverwrittenNonceFileMarksAnOutboxWithoutANonceAsRestored`. That left it to the user.

The node now also notices an outbox without a nonce whose birth time is later than its modification time, as after `cp -a`, `rsync -a` or `tar`. The tests are
`TestOutboxWithoutANonceIsRestoredIfItWasCreatedAfterItsLastChange` and `sender/backup_before_upgrade_reuses_sequence`.

**Cost.** A desk that is copied to another disk for its upgrade loses its open channels, as it would after the upgrade.

**What remains.** A copy that drops the modification times, as `cp -r` does, is noticed no more than [a snapshot](machine-snapshot-reuses-sequence.md).
The times inside the file are network time, and can be hours old in a quiet network, so they cannot stand in.
