# New directories sign nothing if only the operator reaches the old ones

**Open.** Found by a schedule on real processes.

**Symptom.** All directories are cut off from the other relays, but not from the operator, who appoints a new set among the majority. The epoch is published,
but its directories warn with `directory_stopped` and sign nothing for at least 60 s. Tips stay pending.

**Probable cause.** The appointment reaches the old set, and so has the epoch inherit an index that the new set cannot fetch. This was not traced.

**Test.** `TestTipsOutlastTheLossOfTheQuorum/ReplacementOfASetThatOnlyTheOperatorReaches` is expected to fail.
