# While a small network's directories were down, a tip could take over a minute

**Found by** `OutageOf40Seconds` on an overloaded machine. One of 12 first tips had reached no node 70 s after the directories were killed.

**Cause.** The directories are 6 of the test's 20 relays, and the last bitmap lists none of them as offline. By calculation, a tree then
reaches a leaf with a probability of 0.35, and a burst of three fails in over a quarter of the cases. The bitmap's slot extension also outlasts its monitor,
and each retry waits for 23 times that extension. The failed run did not record its extension. Other runs under heavy load had up to 380 ms.

**Fix.** Once the bitmap is outdated, a sender in a small network also leaves out the relays that have not answered its latest probe.
A large network does not, because colluders could mark a sender by the probes that they answer. Its directories are a small share of the relays.

| Slowest tip of each run, for tips from the first 10 s of the outage | Before | After |
|---|---|---|
| Simulated, round trips of 10 to 60 ms, 4 seeds | 37, 43, 48, 55 s | 27, 28, 28, 29 s |
| Simulated, round trips of 400 to 450 ms, 3 seeds | 38, 59, 68 s | 33, 33, 34 s |
| Real processes, 40 per core, from the start of the outage | 27, 39, 44 s | 26, 26, 28 s |
| The same with 67 per core, and 15 busy loops | 27, 31, 34, 41, 44 s | 20, 28, 30, 31, 31 s |

In the last row, all ten runs missed the test's later limit of 30 s after the return of the directories.

**What remains.** For its first 20 s, the bitmap counts as current. A node without any bitmap still draws from all relays.

**Test.** `TestSmallNetworkNeedsNoRetriesWhileItsDirectoriesAreDown`, whose slowest tip took 20.2 s and now takes 7.2 s.
