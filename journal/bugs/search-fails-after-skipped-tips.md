# `search` failed at a desk that had skipped about 1,000 tips

**Found.** By an independent test of the clients, on real processes.

**Cause.** A response had all skipped IDs in one entry, whose line exceeded the client's 64 KiB.

**Fix.** An entry has at most 512 IDs, and a response 16,384.

**Test.** `TestSearchPassesAnyNumberOfSkips`.
