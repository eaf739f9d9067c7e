# Revoked relays that started after a restoration confirmed the backup

An independent test of the operator's tools saw it in 2 of 2 runs. A revoked relay answered 201 for a tip that no member got, and a restarted valid member answered 403.

**Cause, by reading.** A relay keeps the refusal of its key only in memory. The service takes such relays for a majority, and publishes its gap of serials before `recover`.

**Fix.** A restored registry lists and publishes nothing until `recover`. [The chain](../rosters-on-the-chain.md) was expected to close this, and does not: the backup knows only the relays and directories of its time,
and those are the ones that confirm it. For the same reason, `recover` without `--roster` still believes them if they are most of the backup's relays, but [members refuse the result](revoked-relays-confirm-recovery.md).

**Tests.** `TestRestoredBackupPublishesNothingBeforeRecover` and `TestRestorationUndoesNoRevocation/RevokedMajorityReturnsAfterTheBackup`.
