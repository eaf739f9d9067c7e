# An interrupted transfer of the index started again

**Found by** a review of the limits.

**Symptom.** A new directory that restarted, or got a further epoch, fetched the whole index again. That takes about 3 minutes per day of the peak rate at best, so a directory of an old network that restarts daily could never sign.

**Cause.** The transfer runs from the end to the start, and only memory had its progress.

**Fix.** The database has the fetched range, with the running hashes at both ends, in the same value as the index's range. Any other write of the index clears it.
A later transfer skips that range if it arrives at its end with the same hash, so the skipped records are still verified against a signed hash.

**Test.** `TestInterruptedTransferOfTheIndexResumes`.

**Cost.** 80 bytes per chunk of 4,096 records.
