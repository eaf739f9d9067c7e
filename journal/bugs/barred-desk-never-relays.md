# No command let a member relay that was invited with `--no-relay`

**Found by** an independent test of the operator's tools.

**Symptom.** `join --relay yes` was refused after `rotate`.

**Cause.** Only a first invitation wrote that field.

**Fix.** `rotate --relay`, or `yes` in an imported list, lifts the bar.

**Test.** `TestOnlyAnExplicitOfferMakesAMemberARelay`.

**Cost.** One new flag.
