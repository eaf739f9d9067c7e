# A window uploaded more than b copies

**Found by** a review of the promises against the brief.

**Symptom.** A channel's attempt uploaded 2 to 4 copies with b = 3. The threat model had been reworded to "per tree",
and the checker counted per tree.

**Cause.** `GetMaxCopyCount` was twice `min_copy_count`, whatever the fanout.

**Fix.** A window has at most b root cells, so 2 or 3 by default. The threat model has the brief's words again. The
simulator counts each window's copies at its merge relay, and `run` takes that count from the colluders' logs, or says
that it was not checked.

**Test.** `TestLeavesShowNeitherTheRoundsNorTheDropsOfAWindow`, `TestCopiesAreCountedPerWindow`.

**Wrong guess.** We expected the closed form of the leak budget to follow. It made failures depend on the least number
of copies, so it raised the limits, while the exact model rose from 0.069 to 0.073 bits per broadcast. It now uses the
largest number, and the default limits stay at 9, 11, 16 and 22. The model also prefers 2 or 3 copies to 1 or 2 (0.077
bits) and to always 3 (0.076).

**Cost.** Colluders can force 1.27 instead of 1.24 windows per broadcast. The last two pools keep their sizes, because
nodes of both releases must agree on them, so their batches are 6% larger.
