# Open: The directories' index grows forever

**Found by** a review of the limits.

**Symptom.** It takes about 100 bytes per tip, or 1.7 GB a day at the peak rate. On a 32-bit system, bbolt cannot map over 2 GiB, so that directory is `stopped` after at most 20 million tips. Neither limit has been run.

**Cause.** A feed can continue after any pause, and a stored tip can be renewed after any absence. The directories must therefore know of every ID whether it is listed, which takes memory for each.
A [rebuilt index](rebuilt-index-lists-again.md) shows the price of forgetting: channels end, and senders must give up tips.

**What is left to try.** A database without a memory map would remove the 32-bit limit, and needs a migration. The operator's guide asks for 64-bit directories. Nothing has been built.

The leader's stop at 256 MiB of raft log is no such leak. Entries are deleted once most relays and the directory's own log have their tips, so that limit only holds back a chain that is ahead of its replication.
[The transfer of the index resumes](index-transfer-restarts.md).

Expected failure: `TestIndexStopsGrowingAtASteadyLoad`.
