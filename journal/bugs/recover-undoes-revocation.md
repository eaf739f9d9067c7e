# `recover` with a roster one serial old readmitted a revoked desk

**Found by** an independent test of the operator's tools.

**Symptom.** The rosters came from a desk that had been switched off just before the revocation. There was no warning.

**Cause.** `recover` skipped a serial to force a publication, so it took the network's next roster for its own.

**Fix.** A flag forces the publication, and the service [first reaches the network](snapshot-undoes-revocation.md). A
directory node that members refuse cannot check. Its one roster then has a serial that members already have, so they refuse it.
After a new signing key they would not, which needed [a fix of its own](outdated-recovery-with-new-keys.md).

**Test.** `TestRecoveryFromAnOutdatedRosterNoticesTheNextOne`.

**Cost.** After such a recovery, further changes wait until the copied roster has readmitted the directory node.
