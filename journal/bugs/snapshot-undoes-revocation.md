# A restored snapshot reused a serial and readmitted a revoked member

**Found by** an independent test of the operator's tools.

**Symptom.** A snapshot that started without its network signed a second roster with the serial of a revocation. Its next roster
replaced the network's.

**Cause.** After 30 s without an answer, the service took its registry for current. It also compared only serials, and only those
of rosters in force.

**Fix.** After each start the service neither publishes nor admits until its node is ready with an outbound link. A certificate of
an unknown roster counts, even if that is pending or not downloaded. The registry stores the digest of its last roster.

Requiring readiness alone would deadlock in three cases, so each has a way out. Listed members may fetch the roster at once,
because they may be the first relays. A directory node that members refuse gets one roster after `recover`. If [no
majority](revoked-relay-confirms-backup.md) is left, the operator says so with `recover --no-network`.

**Test.** `TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork`, `TestRecoveryTellsRostersOfOneSerialApart` and
`TestMinorityConfirmsNoRegistryWithoutTheOperator`.

**Cost.** Joins with earlier invitations wait for a few seconds after a start. A snapshot from before the first roster is still
not noticed, nor is one that restores the running process.
