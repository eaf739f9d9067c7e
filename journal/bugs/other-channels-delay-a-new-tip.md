# At a returning desk, a new tip waited for the history of other channels

**Found.** By the fault test `NewTipPrecedesOtherHistory`, which failed on a loaded machine. With its limit raised, a desk with 1.5 Mbit/s still lacked the tip after 60 s in 6 of 6 runs.

**Cause.** The test passed only if the desk's first heads listed no tip. Otherwise the last tips of eight large feeds counted as new, and the last 256 predecessors of [each](new-tips-wait-for-catch-up.md) as urgent.
Those 8 MiB had lower positions than every later tip, so they were requested first, although none could be delivered before the rest of its feed. That rest then took all 4,096 slots of the backlog, in the order of positions.

**Invariant.** A new tip waits for its own predecessors, for at most 1 MiB of other channels', and otherwise only for channels that have less left to download.

**Fix.** A channel's missing tips are urgent as a whole or not at all, and only while all urgent ones have at most 1 MiB. The others are requested channel by channel, smallest first.
A smaller channel gets its slots at once, whatever larger ones hold.

**Test.** `TestNewMessageDoesNotWaitForThePredecessorsOfLargerChannels`, in which the new tips followed 26 MB before. On real processes, the tip took 1 to 5 s in four runs.

**Cost.** Beyond 1 MiB, short channels' predecessors follow the offered tips, where they used to precede them.
