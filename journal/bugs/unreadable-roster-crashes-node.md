# A bad sector in a stored roster crashed the node at every start

Found by an independent test of the documented behavior.

Rosters were shared mappings of their files, in which Linux reports a read error as `SIGBUS`. They are now read into memory, so an unreadable one is ignored like a damaged one.
Each process holds its own copy on the heap instead of in the page cache.

Test: `TestRosterDoesNotDependOnItsFileAfterTheRead`.
