# `recover` after a failback left the registry unusable

**Found by** an independent test of the fixes.

**Symptom.** All later commands reported it as damaged.

**Cause.** Two hosts had given one key different indexes, and the adoption kept both.

**Fix.** A desk moves to the index at which the roster has its key. A revoked entry fills an index beyond the roster.

**Test.** `TestFailbackMovesADeskToTheIndexOfItsKey`.

**Cost.** That entry stays in `list`.
