# `pin add` and `pin remove` reported a stored change as not stored

**Found.** By an independent test of the clients, on a nearly full disk.

**Cause.** Both wrote the pins, and then returned the error of a second write, that of the copies of the pins' amendments.

**Fix.** The node repeats that write by itself, at least once a minute. Only a removal that leaves such a copy on the disk reports an error, which says so.

**Test.** `TestUnwritableCopyDeniesNoChangeOfAPin`.
