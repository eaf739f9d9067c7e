# A refused `init` made a restored backup revive its cancelled invitations

**Found by** an independent test of the operator's tools.

**Symptom.** After `init` had exited with 1, `serve` did not notice the restoration.

**Cause.** `init` created `serve.lock` first, and that file's absence was the only evidence.

**Fix.** `init` checks before it writes. A new backup also marks itself in its revision file.

**Test.** `TestInitHidesNoRestoration`.

**Cost.** None.
