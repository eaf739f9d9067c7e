# Relays confirmed checkpoints that a power loss then erased

**Found by** an independent test of the core, which shut down loop devices without a log flush.

**How it showed.** Most relays lost power, and two of four directories did not return. After `appoint`, 38 to 76 replicated positions had no checkpoint at any node. The first successor of one of them halted the chain.

**Cause.** A relay confirmed a height once its tips were synced. Checkpoints were synced only with the progress, every 25 s. No node can fetch or match a tip without its listing.

**Fix.** `GetSyncedHeight` also awaits `Log.SyncCheckpoints` for the positions that are not replicated yet. A start no longer takes the checkpoints that the manifest lacks for synced.

**Cost.** A relay syncs one file and its directory for each checkpoint with listings, which is up to 5 times a second. Its confirmation awaits the store's other maintenance.

**Tests.** `TestSyncedHeightNeedsTheCheckpointOnDisk` and `TestConfirmedCheckpointOutlastsAPowerLoss`.
