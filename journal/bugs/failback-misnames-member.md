# After a failback, `revoke` shut out another desk

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** A cut-off host and its standby each gave one index to a different desk. After the first host's return, `revoke South` revoked
North.

**Cause.** An adoption took any other key at a known index for a rotation.

**Fix.** The registry records from which index on its members are not known to have spread. If the adopted roster has another key there, and
its serial may follow a [gap](equal-serial-undoes-revocation.md), the index gets a placeholder.

**Test.** `TestFailbackGivesNoNameToAnotherDesksKey`.

**Cost.** A desk whose roster had not spread at the backup, and that has replaced its key since, needs `identify` if the serial has risen by
over 100.
