# After the upgrade, one stored query disabled all watches

**Found.** By an independent test of the clients. The fix that made queries ignore fillers caused it.

**Cause.** A term of only U+3164 now folded to nothing, so the stored query no longer parsed. That failed every request for watches, including the removal.

**Fix.** In a stored query, such a term matches nothing.

**Test.** `TestStoredWatchWithATermThatFoldsToNothingKeepsWorking`.

**Cost.** None.
