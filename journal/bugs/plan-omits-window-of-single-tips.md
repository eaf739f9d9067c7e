# `plan` promised a p99 of 5 s for parameters that take 17 s

**Found by** reading, after every anonymous tip [got a window](fake-load-links-single-tips.md).

**Cause.** The model of latency still gave single tips bursts of trees. An operator who asked for `--p99-s 5` got a tree with a merge, which cannot meet that.

**Fix.** Under a merge, single tips have windows in the model too. For the default shape it now calculates 7.6 s at the median and 17 s at p99, and the simulator measures the same. The default of `--p99-s` is that 17 s.

**The default shape, checked for windows.** A layer costs about 0.4 s of those 17 s, against 0.2 s of 5 s before. So `plan` now prefers 13 layers with a shorter window, for conversations of 56 tips instead of 45.
The default keeps P4 and is the shape that has been measured, so it stays.

**Test.** `TestWindowAndQuietPaceAddTheirRounds`.
