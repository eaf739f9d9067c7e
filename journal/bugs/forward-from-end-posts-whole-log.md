# `forward --from-end` posted the whole log of a node that was waiting for its key

**Found.** By an independent test of the clients, from reading.

**Cause.** Such a node has a status without `end_cursor`, and the empty cursor means the start of the log.

**Fix.** The command waits for a status that has a cursor.

**Test.** `TestStartAtTheEndWaitsForTheLogOfAJoiningNode`.

**Cost.** None.
