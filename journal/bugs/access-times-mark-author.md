# The log's access times marked a correction's author, and dated searches

Found by an independent test of anonymity, on real processes.

**How it showed.** After `treecast correct`, the segment with the desk's own tip had the correction's submission as its access time, 6 s before any log had the correction. A search left its time likewise.

**Cause.** Under Linux's default `relatime`, the first read after a write updates a file's access time. Idle desks never read old segments.

**Fix.** On Linux, the store opens all its files with `O_NOATIME`, in `openWithoutAccessTime`. It costs nothing.

**What remains.** Go has no such flag on macOS or Windows. Their own calls for it could not be tested here, so the threat model tells their users to turn access times off.
An independent test of the fix found that the access time of `node.toml` dates a day's first command, on Linux too. So does that of the executable, which the kernel sets and no flag covers, so the advice holds for every system.
On Linux, a file that another user owns is opened without the flag, because the kernel refuses it.

**Test.** `TestReadLeavesTheAccessTime`.
