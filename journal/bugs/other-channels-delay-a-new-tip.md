# At a returning desk, a new tip waited for the history of other channels

**Found.** By the fault test `NewTipPrecedesOtherHistory`, which failed on a loaded machine. With its limit raised, a desk with 1.5 Mbit/s still lacked the tip after 60 s in 6 of 6 runs.

**Cause.** The test passed only if the desk's first heads listed no tip. Otherwise the last tips of eight large feeds counted as new, and the last 256 predecessors of [each](new-tips-wait-for-catch-up.md) as urgent.
Those 8 MiB had lower positions than every later tip, so they were requested first, although none could be delivered before the rest of its feed. That rest then took all 4,096 slots of the backlog, in the order of positions.

**Invariant.** A new tip waits only for its own predecessors, and for those of channels that have less left to download.

**Fix.** The desk first requests the new tips that lack no history, and then the predecessors channel by channel, smallest first. A smaller channel gets its slots at once, whatever larger ones hold.
A channel with at most 1 MiB left precedes the offers, and the new tips that still wait for history.

**Failed attempt.** At first, only 1 MiB of all channels together preceded the offers. A desk that lacked a few tips in each of 224 channels then spent its link on successors that it could not deliver.
It held up to 1,300 of them, and `1600KbitWithChannels` failed in 2 of 3 runs.

**Test.** `TestNewMessageDoesNotWaitForThePredecessorsOfLargerChannels`, in which the new tips followed 26 MB before. On real processes, the tip followed its acceptance by 0 to 3 s in three runs.

**Cost.** None measured. After 2 minutes of `1600KbitWithChannels`, the desk lacked 294 to 528 tips in three runs, against 419 and 513 before.
