# After the upgrade, the service signed parameters that break P4 in its own model

**Found by** an independent test of the operator's tools.

**Symptom.** A `fanout` that the first release had accepted stayed in new rosters, although the model names 7.2% of its retried
tips' senders.

**Cause.** Only `set` ran the model.

**Fix.** The service judges the stored overrides too. It leaves out one if that suffices, and otherwise keeps each that is safe
with those before it. It warns `parameters_ignored`. A warning alone would have left senders exposed, and refusing to publish
would block revocations.

**Test.** `TestStoredOverridesBlockNoRevocationAndBreakNoPromise`.

**Cost.** From an upgrade until the next `set`, each start of the service runs the model, which delays its first roster by seconds. At
first it also did so after each `set`. That stalled the publisher for 12 s on a busy machine, and a join met an outdated certificate. So
`set` now stores a digest of what it has checked.
