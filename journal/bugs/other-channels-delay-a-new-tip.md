# At a returning desk, a new tip waited for the history of other channels

**Found.** By the fault test `NewTipPrecedesOtherHistory`, which failed on a loaded machine. With its limit raised, a desk with 1.5 Mbit/s still lacked the tip after 60 s in 6 of 6 runs.

**Cause.** The test passed only if the desk's first heads listed no tip. Otherwise the last tips of eight large feeds counted as new, and the last 256 predecessors of [each](new-tips-wait-for-catch-up.md) as urgent.
Those 8 MiB had lower positions than every later tip, so they were requested first, although none could be delivered before the rest of its feed. That rest then took all 4,096 slots of the backlog, in the order of positions.

**Fix.** All missing tips of a channel have one priority, by their total size: up to 256 KiB, up to 2 MiB, or more. New tips that need no history come first, then the three classes, each in the order of positions.
The last class follows the offers, so the desk stops downloading successors once 256 wait for it. Its last 512 missing tips are urgent.

A desk with 10 Mbit/s that returns to 12 equal feeds at the peak rate is the opposite case: there the longest wait counts. The table has that wait, which was 19 to 22 s before in 12 runs. All runs shared a loaded machine.

| Attempt | Result |
|---|---|
| Smallest channel first, and 1 MiB of all channels before the offers | A desk that lacked a few tips in each of 224 channels downloaded successors that it could not deliver. `1600KbitWithChannels` failed in 2 of 3 runs |
| Smallest channel first, and every small one before the offers | The new tips of finished feeds held up the last feed for 35 s, in one run |
| Three classes | 21 to 29 s in 6 runs, because 1,536 successors preceded their predecessors |
| The first MiB of each channel before the offers | 23 to 24 s in 5 runs, and one delivery after 35 s |
| Three classes, and at most 256 successors | 20, 21 and 44 s. The last 38 tips of one feed waited until the others had caught up |
| The same, with an urgent end of the backlog | 20 to 23 s in 6 runs. Kept |

**Tests.** `TestNewMessageDoesNotWaitForThePredecessorsOfLargerChannels`, in which the new tips followed 26 MB before, and `TestPredecessorsOfSimilarChannelsAreFetchedByPosition`.

**A bug of this fix.** The second class first ended at 1 MiB. An independent test showed that a feed of 280 large tips then waited 45 s for four larger ones, against 10 s before.

**Open.** A channel that lacks over 2 MiB still waits for the earlier tips of other such channels. The second attempt shows why the smallest cannot simply go first. `TestSmallerFeedPrecedesLargerOnes` checks 280 tips, and is expected to fail for 600.

**Cost.** A desk that fetches a large channel's history declines offers sooner, and then gets other new tips with their listing.
