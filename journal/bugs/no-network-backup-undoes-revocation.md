# With four directories, `recover --no-network` on a backup undid a revocation

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** After the loss of the operator's host and most relays, a restored backup published its members above the network's serial. A revoked desk read new tips.

**Cause.** The confirmation let the registry follow any version on the chain, as `recover` does, although it had merged no roster.

**Fix.** It no longer does. A version that the backup lacks stops the service with `roster_unknown`.

**Cost.** If the chain lists any change since the backup, `recover --roster` has to run too.

**Test.** `TestNoNetworkConfirmationOfABackupUndoesNoListedRevocation`.
