# Search refused the tag that `tail` prints

**Found.** By an earlier test of the first release.

**Cause.** `tail` prints 32 of a tag's 64 digits.

**Fix.** Search takes either length.

**Test.** `TestSearchFiltersNewestFirst`.

**Cost.** None.
