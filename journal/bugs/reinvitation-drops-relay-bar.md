# Inviting an expired desk again erased its `relay=no`, domain and email

**Found by** an independent test of the operator's tools.

**Symptom.** The desk became a relay, and its address was published.

**Cause.** A flag that was not given counted as an empty value.

**Fix.** [Absent values change nothing](import-ignores-corrections.md).

**Test.** `TestRepeatedImportAppliesCorrections`.

**Cost.** None beyond that.
