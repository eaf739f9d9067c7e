# Open: an appointment can pause acceptance for just over 3 s

**Found by** repeated runs of `OneOfFourErased` and `OneOfSixErased`, with 20 nodes per core. Two of 18 failed, with pauses of 3.04 and 3.05 s against the test's limit of 3 s. Nothing was lost.

**Cause.** Not traced. Only those two scenarios appoint directories, and their longest pauses are 2.3 to 3 s. The other nine faults of a directory paused acceptance for at most 1.2 s in 81 runs.

Those nine run in CI. These two need `-long`, and their limit is unchanged. They fail too rarely for an expected failure.
