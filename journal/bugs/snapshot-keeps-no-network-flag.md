# A snapshot kept the confirmation of `recover --no-network`

**Found by** an independent test of the operator's tools.

**Symptom.** The snapshot was taken between that command and the start of the service. Once restored, it published without the network and
readmitted a revoked desk.

**Cause.** Only a running service [took the confirmation off the disk](backup-keeps-no-network-flag.md).

**Fix.** The confirmation expires after 10 minutes, and [a snapshot that the host shows](snapshot-without-evidence.md) drops it at once.

**Test.** `TestSnapshotKeepsNoUnusedConfirmationThatTheNetworkIsGone`.

**Cost.** A later start needs the command again.
