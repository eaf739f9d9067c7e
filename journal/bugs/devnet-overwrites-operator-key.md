# `devnet` overwrote a real network's `operator.key`

**Found by** an independent test of the clients.

**Symptom.** `devnet --data-dir .` in the directory that held the key replaced it without a warning.

**Cause.** Generation looked only for a roster or node data.

**Fix.** It refuses before writing anything, unless that key belongs to the nodes of an interrupted generation.

**Test.** `TestGenerateReplacesOnlyItsOwnOperatorKey`.

**Cost.** None.
