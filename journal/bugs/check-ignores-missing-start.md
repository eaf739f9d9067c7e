# `check` ignored a host's records after a missing file

**Found by** an independent test of the lab.

**Symptom.** Without the file of a host's second start, `check` exited with 0 from 1,580 of 2,080 deliveries.

**Cause.** `listFiles` stopped at the first missing start number.

**Fix.** A gap in the numbers is an error that names the file.

**Test.** `TestMissingStartOfAHostIsRefused`.
