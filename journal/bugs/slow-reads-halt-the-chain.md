# Slow reads of the directories' databases nearly halted the chain

**Found by** an independent test of the directories' fixes, as a lead.

**Symptom.** With a delay of 5 ms per read of `directory.db` at all four directories, they signed 6 checkpoints in 30 s, and listed 510 of 1,201 tips. All were `live`.

**Cause.** Each lookup reads four or five pages, and one goroutine did all lookups in turn. A commit read all its pages in turn too.

**Fix.** Up to 64 lookups run at once, and a commit checks its pages in up to 64 parts. The same run now gives 95 checkpoints, and lists 1,190 of 1,200 tips within the 30 s. Each figure is one run on real processes.

**Test.** `TestHangingDiskBlocksNoCallAndIsReported`.

**Cost.** A directory has 63 more goroutines, and a commit reads the upper pages once per part.
