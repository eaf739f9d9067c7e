# One changed bit in `directory.db` exhausted the node's memory

**Found by** an independent test of the libraries' use.

**Symptom.** The node passed 1 GiB within 15 s of each start, and named no file.

**Cause.** bbolt trusts a page's count of overflow pages, and adds each to its free list. A branch that names itself would overflow the stack.

**Fix.** The registry's walk of the pages is now shared. The index grows forever, so a start checks only the roots and the free list, and each read and commit checks the pages on its paths.

**Test.** `TestDamagedFileOfAnEarlierReleaseIsReportedAndKept`. Only [the migration](../bounded-index.md) still reads such a file.

**Cost.** Each page that a lookup or a commit uses is read once more, from the page cache. A commit of 2,048 random keys among a million takes 76 to 86 ms instead of 60 to 71 ms, in three alternating runs.
