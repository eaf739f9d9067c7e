# One member could make every node open a file for each of thousands of hours

**Found by** a review of the core, and shown on real processes by an independent test, which also found the first of the two ways.

**How it showed.** In a new network, 21,000 tips for distinct past hours were all listed. Every node ran out of descriptors, also after a restart, and the chain stopped for good.
In any network, a member could answer requests for its listed tips with versions for hours a century ahead. Nodes then held up to 1,950 descriptors, and never dropped those files.

**Cause.** The store has key files for each hour, and kept all open. A new network's first open hour was 0 for 6,000 checkpoints. A position took any version with its ID, which omits the hour.

**Fix.**

- The first epoch's base closes the hours before the last week. The sequencer is unchanged, because a directory that replays its raft log after an upgrade must compute the same checkpoints.
- A position takes only versions from one renewal span before the listed hour to the next hour (`isVersionOf`). A relay with an earlier one [stores a replica](relays-confirm-removed-tip.md).
- The store keeps the files of at most 128 hours open, and opens others for each read. A long outage of the directories closes no hour, and an affected node may already have the files.

**Limits.** A network that an earlier release has created stays open to past hours until its 6,000th checkpoint. A network cannot list tips while its time is over a week before the clock of the host that created it.

**Tests.** `TestFirstEpochClosesTheHoursBeforeTheLastWeek`, `TestPositionTakesNoVersionWithAnImpossibleHour` and `TestKeyFilesOfManyHoursTakeFewDescriptors`.
