# With slow reads, a restarted relay did not finish its catch-up

An independent test of gossip saw it once, with reads of 3 ms, in 5e65a64 too.

**Cause.** After a restart, each neighbor announces the last 30 to 60 s again. If the node had just moved those keys to a key file, each took a random read for each link.

**Fix.** Repeated lookups now read the log's fingerprints in sequence around the last match, as [a comparison](slow-reads-stall-comparison.md) does.
Loading the latest keys at the start was rejected, because a minute at peak load is four times what the log keeps in memory, and older progress needs more.

**Test.** `TestCatchUpDoesNotWaitForEachLookup`. In one run each of the script, the relay was not ready after 30 s before the fix, and was after 11 s with it.

**Cost.** Up to 4,096 keys in memory while lookups are pending.
