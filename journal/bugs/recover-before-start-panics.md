# `serve` panicked after `recover --roster`

**Found by** an independent test of the operator's tools.

**Symptom.** With a backup from before the first roster, the service ended with a nil pointer in `rotation.Queue.Add`.

**Cause.** It read its roster only at the start, and passed nil on with the directory node's offer.

**Fix.** It reads the roster again after a recovery, and refuses an offer while it has none.

**Test.** `TestServiceWithoutARosterTakesTheOneThatRecoverImports`.

**Cost.** None.
