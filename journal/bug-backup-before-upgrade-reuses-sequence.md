# Deleting the nonce file did not protect a copy from before the upgrade

An independent test of [the nonce](bug-restored-outbox-reuses-sequence.md) restored a whole desk that was copied under the previous release, and followed the
documented remedy. A reader got 1, 2, 2.

**Cause.** An older outbox without a nonce file is also what an upgrade leaves, so its channels continue.

**Fix.** A nonce file with any other content marks every outbox as restored, and the remedy is to write such a file. The test is
`TestOverwrittenNonceFileMarksAnOutboxWithoutANonceAsRestored`. The fix costs nothing.
