# Retention removed the indexes that a damaged key file needed

Found by an independent test of the core.

With one flipped bit per key file and a lowered `retention_size`, half of 488 tips came twice. Nothing had read the key files' blocks before retention deleted the only other copy of the keys.

`maintain` now reads every key file that covers a segment, and repairs it, before it removes the segment. If either step fails, retention waits.
That costs one read of an hour's keys per removed segment: 11 MB per 64 MiB at 200 tips a second, by calculation.

Test: `TestKeyFileIsRepairedBeforeItsIndexesAreRemoved`.
