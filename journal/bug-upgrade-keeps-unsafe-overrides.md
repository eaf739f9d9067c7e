# After the upgrade, the service signed parameters that break P4 in its own model

**Found by** an independent test of the operator's tools.

**Symptom.** A `fanout` that the first release had accepted stayed in new rosters, although the model names 7.2% of its retried
tips' senders.

**Cause.** Only `set` ran the model.

**Fix.** The service judges the stored overrides too. It leaves out one if that suffices, and otherwise keeps each that is safe
with those before it. It warns `parameters_ignored`. A warning alone would have left senders exposed, and refusing to publish
would block revocations.

**Test.** `TestStoredOverridesBlockNoRevocationAndBreakNoPromise`.

**Cost.** The service runs the model once after its start and after each `set`, which delays that roster by about as long as `set`
takes.
