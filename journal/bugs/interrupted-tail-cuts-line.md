# An interrupted `tail` could leave half a line

**Found.** By an independent reading of the commands.

**Cause.** It flushed every 64 KiB, so its output could end with a valid cursor and a part of its tip.

**Fix.** It flushes only between lines. That alone was not enough, because a full pipe takes a part of a write: a real `tail`
left 48 and 828 bytes of a line after SIGTERM. It now writes at most 4,096 bytes at once to a pipe, which is atomic on Linux,
and a signal waits for any longer write. A reader that takes nothing for 5 s, or SIGKILL, can still cut a longer line.

**Test.** `TestOutputIsFlushedOnlyBetweenLines`, and `TestTerminatedTailLeavesWholeLinesInAFullPipe` on real processes.

**Cost.** Up to 16 times as many writes to a pipe.
