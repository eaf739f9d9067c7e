# `backup` copied a damaged `roster.bin`

**Found by** an independent test of the operator's tools.

**Symptom.** `backup` exited with 0. `serve` and `recover --roster` then failed, on the original and on the copy.

**Cause.** The file was copied unverified, and its parse error was fatal although every node has a copy.

**Fix.** `backup` and `serve` use the directory node's valid copy, and `serve` rewrites the file. Without a copy, `backup` fails
and `recover --roster` works. A file that cannot be read is not replaced.

**Test.** `TestBackupHasAValidRoster`.

**Cost.** None.
