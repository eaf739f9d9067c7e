# After an import that printed nothing, the repeat marked every desk `new=no`

**Found by** an independent test of the operator's tools.

**Symptom.** An operator who mails only the new rows mailed nobody.

**Cause.** Every stored invitation counted as handed out.

**Fix.** A second transaction records that the output was written, and the column follows that record.

**Test.** `TestImportThatPrintedNothingMarksNoDeskAsInvited`.

**Cost.** An import writes its desks twice.
