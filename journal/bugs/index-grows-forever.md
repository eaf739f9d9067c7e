# The directories' index grew forever

**Found by** a review of the limits.

**Symptom.** It took 235 bytes per tip, or 4 GB a day at the peak rate. A 32-bit program could not map more than 1 GiB of it, and its directory then stopped.

**Cause.** A feed could continue after any pause, and a stored tip could be renewed after any absence. The directories must list such a tip exactly if they have not listed its ID or its sequence before.
A state of bounded size is the same for two different sets of listed IDs, so it gives a wrong verdict on an ID that is in only one of them. A bound therefore needs a time after which feeds end and stored tips fail.

**Fix.** That time is at least 90 days, and starts only once 16.8 million further tips are listed. The index is in segment files without a memory map. [The design](../bounded-index.md) has the invariant, the options and the figures.

**Tests.** `TestIndexStopsGrowingAtASteadyLoad`, which was an expected failure, `TestDirectoriesAgreeOnTheExpiryAndDeleteTheRecords` and `TestFilesStopGrowingAtASteadyLoad`.

**Cost.** A channel ends after that time. A tip that may have left before it [fails](gap-fails-undelivered-tip.md), and a modified program can [repeat its own ID](sender-repeats-own-id.md).

The leader's stop at 256 MiB of raft log is no such leak. Entries are deleted once most relays and the directory's own log have their tips, so that limit only holds back a chain that is ahead of its replication.
