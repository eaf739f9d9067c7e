# A revoked login was valid again after a restart

**Found.** By an independent test of the commands. The token of a link that was used twice could read and send after the next
restart.

**Cause.** A session was valid unless a table in memory said otherwise, so forgetting meant admitting.

**Fix.** A session is valid only while the node has its record, an empty file beside the key file. A revocation removes the
file, which works on a full disk. An unreadable directory gives 503.

**Rejected.** A stored list of revocations: a full or lost disk would revive sessions.

**Tests.** `TestRevocationSurvivesARestart`, `TestSessionWorksWithoutItsDirectory`.

**Cost.** Sessions of earlier releases end at the upgrade. The disk shows when the inbox was opened, as the browser's history
does. Restoring the directory from a backup restores its sessions.
