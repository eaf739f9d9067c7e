# A backup kept the confirmation of `recover --no-network`

**Found by** an independent test of the fixes.

**Symptom.** Restored later, it published without the network, and readmitted a revoked desk.

**Cause.** The confirmation stayed in the registry until a majority was reached.

**Fix.** A restoration clears it, and the service moves it to memory at once, so snapshots lack it too.

**Test.** `TestCopyKeepsNoConfirmationThatTheNetworkIsGone`.

**Cost.** The command must be repeated if the service restarts before it has a majority.
