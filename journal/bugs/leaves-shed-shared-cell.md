# Among 50,000 desks, leaves shed the tips of a shared cell in an idle network

**Found by** an independent test, by calculation. A unit test with the default parameters confirmed it.

**Symptom.** A leaf took one cell with 6 to 8 tips for a flash crowd, and shed about 60% of 8 by calculation, or 7 in that test. Such cells are ordinary when a channel's queued tips leave together. Their retries spent the channel's budget.

**Cause.** The leaf subtracts two standard deviations from its count of tips, and took that count for a Poisson one. Tips that share a cell are one sample.

**Fix.** The variance is now the sum of the squares of each cell's count.

**Test.** `TestOneSharedCellIsNoFlashCrowdAmong50000Members`.

**Cost.** By calculation, leaves release about half as much again in a crowd whose cells are all full. Nothing changes for cells with one tip.
