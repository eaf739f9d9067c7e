# Roster updates aligned all cover windows

**Found by** an independent test of networks of 1,000 members.

**Symptom.** After any roster update, `cells_merged` rose in one round of ten, so nine real windows in ten ended in a
round without cover.

**Cause.** No window may span an activation, and a node opened its next cover window as soon as it could. All nodes
therefore opened one in the activation round, and stayed in step. A common start or a change of pace had the same
effect.

**Fix.** A node opens a cover window with probability 1 / `merge_window` in every round with trees. Cover windows
overlap and avoid each other's rounds, as real ones do. The process has no phase that an event could set.

**Test.** `TestCoverWindowsEndInEveryRoundAfterARosterUpdate`.

**Rejected.** A random pause after an activation would cover only that trigger, and overlapping windows would still be
real ones.

**Cost.** None: the mean number of cover windows is the same.
