# The search index could lose one tip of a channel

**Found.** By an independent review of the libraries, with a unit test.

**Cause.** The builder's cache of recent postings stores complements, and took 0 for an empty slot. The posting 0xFFFFFFFF therefore looked like a repeat. A search by tag missed about one tip in 8 million.

**Fix.** A slot of 0 drops nothing. The sort removes the repeats that this lets through.

**Test.** `TestHighestPostingIsKept`.

**Cost.** None. The upgrade rebuilds every index.
