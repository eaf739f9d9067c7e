# `operator init` replaced an existing operator key

**Found.** By an independent test of the operator's tools, in a directory that had the key but no registry, as on a replacement host.
`init` exited with 0, and the key was lost.

**Cause.** `init` took any directory without a registry or roster for that of an interrupted `init`.

**Fix.** It refuses an existing key, unless `init.pending` has that key's digest. That file exists only until the registry does.

**Test.** `TestCreateReplacesOnlyTheKeyOfAnInterruptedCall`.
