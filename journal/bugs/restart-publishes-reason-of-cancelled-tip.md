# After a restart, a command published an amendment of a cancelled tip

**Found.** By an independent test of the web inbox, on real processes.

**Symptom.** The node stored a cancellation, and was killed before its answer. The page repeated the request, got `not_found`, and published the retraction without a tip. It also published a correction of a tip that it had just cancelled.

**Cause.** A cancellation erases the tip's author key from the disk, so only the running node knows it. The page took `not_found` for "the tip has left", and skipped its check for a stored tip if the secret had a checksum.
`retract` had the same gap with a file that lacks the tip's ID.

**Partial fix.** The page amends a tip that its desk does not know only at a second request, whatever the secret's form. After an unanswered cancellation, so does `retract`, and a failed lookup counts as an unknown tip.
Both now also warn if a pending correction prevents the cancellation.

A second test ran `retract` 135 s after `cancel`, when the receipt was erased, and it published its reason. The running node now answers from its memory, and refuses a correction of that tip.

**What remained.** A tip is cancelled by its ID, so that its secret's file does not record that. The node restarts, and erases the receipt.
The file and the desk then hold the same as for a tip that has left and that the desk lacks, and `retract` and `correct` published their text.

**Fix.** The node [needs evidence of the publication](../safe-defaults.md#withdrawn-text) before it publishes an amendment's text.

**Cost.** A second click in the inbox at a desk that lacks the tip, and a second `retract` there after an unanswered request.

**Test.** `TestInboxAsksBeforeItAmendsACancelledTip`, `TestRetractSendsNothingAfterAnUnansweredCancellationOfAnUnknownTip`, `TestCancelledTipTakesNoCorrectionUnlessTheDeskHasACopy` and
`TestCancellationOfATipThatIsBeingStoredIsBusy`. `TestAmendmentPublishesNoTextOfATipThatTheDeskLacks` covers the restart.
