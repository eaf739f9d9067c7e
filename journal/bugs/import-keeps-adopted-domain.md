# After `recover`, an import could not set the backup's failure domain

**Found by** an independent test of the operator's tools.

**Symptom.** `list` showed the imported domain, while rosters kept the adopted one.

**Cause.** Only a changed name cleared the adopted number.

**Fix.** Any filled `domain` cell does.

**Test.** `TestImportReplacesAnAdoptedFailureDomain`.

**Cost.** None.
