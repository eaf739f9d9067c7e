# An appointment could pause acceptance for just over 3 s

**Found by** repeated runs of `OneOfFourErased` and `OneOfSixErased`, with 20 nodes per core. Two of 18 failed, with pauses of 3.04 and 3.05 s against the test's limit of 3 s. Nothing was lost.

**Cause.** A node forgets the arrivals of the earlier checkpoints with a new epoch. It accepts again 2 s after the time of that epoch's first checkpoint, so that all senders act at one moment.
The new directories added an election timeout to that, in which they awaited the heartbeat of a leader that could not exist.

**Fix.** In an epoch that continues a chain, the first campaign starts after 50 ms instead of 450 ms. The order of the directories and all later timeouts are unchanged.

**Against a lying directory.** It could always campaign at once. The timer decides only when an honest one asks for votes, and no rule for votes, commits or signatures depends on it.
A directory that has not got the epoch yet ignores the request, and the next candidate follows 150 ms later.

| 18 appointments each, in alternating runs of those two tests on a saturated machine | Shortest pause | Median | Longest |
|---|---|---|---|
| Before | 1.81 s | 2.66 s | 2.92 s |
| After | 1.68 s | 2.22 s | 2.40 s |

**What remains.** The 2 s are by design. A desk also reports an acceptance only with its next write, which is up to a second later unless clients submit.
Keeping the earlier epoch's moments was not built: those that fall between the two epochs would then depend on when each sender gets the new one.

**Test.** `TestNewEpochAwaitsNoElectionTimeout`. With one-way delays of 15 to 80 ms, the first checkpoint's time was 645 to 705 ms after the epoch, and is now 245 to 395 ms after it.
