# A restored service made revoked relays forget their revocation

**Found by** `RevokedMajorityReturnsBeforeTheBackup` on a loaded machine, and again in 1 of 4 runs on two cores.

**Symptom.** After `recover`, relays that had reported `revoked` answered `busy` for up to two minutes.

**Cause.** The service's refusal names a roster that the relays are known to have, and counts only if the desk lacks that roster. For some seconds after the recovery, the service has proven only the backup's serial.
A desk that called then replaced the earlier, higher serial with that one. This follows from the logs and the code; no run has recorded the serial.

**Fix.** Only the service's acceptance of the key lowers the serial.

**Test.** `TestRefusalWithAnOlderSerialEndsNoRevocation`.
