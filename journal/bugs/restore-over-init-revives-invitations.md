# A backup that was copied over a new `init` revived its cancelled invitations

**Found by** an independent test of the operator's tools.

**Symptom.** The service did not notice the restoration.

**Cause.** The lock file of `init` made the directory look like a live one of the first release.

**Fix.** A backup [marks itself](init-hides-restoration.md) in its revision file.

**Test.** `TestInitHidesNoRestoration`.

**Cost.** None. Backups of earlier releases lack the mark, so they must still replace the whole directory.
