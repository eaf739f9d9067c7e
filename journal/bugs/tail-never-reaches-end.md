# `tail` never ended behind a slow consumer

**Found.** By an independent test of the commands. Its backlog kept growing.

**Cause.** `ReadToEnd` stopped only at an empty page.

**Fix.** Pages take `until`, and `ReadToEnd` passes the end cursor of its start.

**Rejected.** Comparing cursors for equality in the client: the last entry can be a hidden canary, or be removed meanwhile.

**Test.** `TestReadToEndStopsAtTheEndOfItsStart`.

**Cost.** One status request per call.
