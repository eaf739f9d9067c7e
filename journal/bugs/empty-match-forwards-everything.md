# `forward --match ''` posted every tip

**Found.** By an independent test of the clients, from reading.

**Cause.** An empty query, as from an unset shell variable, was the same as none. A webhook cannot take a post back.

**Fix.** An empty `--match`, `TREECAST_FORWARD_MATCH` or `--watch` is a usage error.

**Test.** `TestForwardRefusesAnEmptyFilter`.

**Not a bug.** The same reading found that a repeated post can have another body. Its cursor differs between desks, and its `amendment` must be current. The manual now says so.
