# Each tip of a channel could spend the channel's whole budget of amendments

**Found.** By an independent test of the clients, on real processes.

**Cause.** Only the tips and markers in the log connected the counts of a channel's secrets. They were missing while the tips were pending, and after retention.

**Fix.** The account comes from a pending tip too. Every desk archives the last 65,536 markers and 16,384 masked accounts that retention has removed, whoever has sent them.

**Rejected.** Dividing the reserve among the secrets needs their number in advance, and leaves the second tip nothing in a small network.

**Test.** `TestTipsOfAChannelShareOneBudget`.

**Cost.** A file of up to 2.6 MiB, which each removal of frames rewrites, and about 5 MiB of memory when it is full.

**Limit.** A desk that has never had the tip, or whose archive has dropped it, knows only the count in that secret's file.
