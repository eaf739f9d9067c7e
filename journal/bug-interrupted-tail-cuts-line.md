# An interrupted `tail` could leave half a line

**Found.** By an independent reading of the commands.

**Cause.** It flushed every 64 KiB, so a file could end with a valid cursor and a part of its tip.

**Fix.** It flushes only between lines. A full pipe can still take a part of a write.

**Test.** `TestOutputIsFlushedOnlyBetweenLines`.

**Cost.** None.
