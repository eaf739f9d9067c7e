# Open: after a restart, a command can publish an amendment of a cancelled tip

**Found.** By an independent test of the web inbox, on real processes.

**Symptom.** The node stored a cancellation, and was killed before its answer. The page repeated the request, got `not_found`, and published the retraction without a tip. It also published a correction of a tip that it had just cancelled.

**Cause.** A cancellation erases the tip's author key from the disk, so only the running node knows it. The page took `not_found` for "the tip has left", and skipped its check for a stored tip if the secret had a checksum.
`retract` had the same gap with a file that lacks the tip's ID.

**Partial fix.** The page amends a tip that its desk does not know only at a second request, whatever the secret's form. After an unanswered cancellation, so does `retract`, and a failed lookup counts as an unknown tip.
Both now also warn if a pending correction prevents the cancellation.

A second test ran `retract` 135 s after `cancel`, when the receipt was erased, and it published its reason. The running node now answers from its memory, and refuses a correction of that tip.

**What remains.** A tip is cancelled by its ID, in the inbox or by an interrupted `retract`, so that its secret's file does not record that. The node restarts, and erases the receipt. `retract` and `correct` then publish their text, and only warn.

**Why it stays.** The file and the desk then hold the same as for a tip that has left and that the desk lacks, whose first retraction must be sent.
Storing the author keys of cancelled tips would leave evidence on the disk. Demanding a second command would make a script lose such a retraction.

**Cost.** A second click in the inbox at a desk that lacks the tip, and a second `retract` there after an unanswered request.

**Test.** `TestInboxAsksBeforeItAmendsACancelledTip`, `TestRetractSendsNothingAfterAnUnansweredCancellationOfAnUnknownTip`, `TestCancelledTipTakesNoCorrectionUnlessTheDeskHasACopy` and
`TestCancellationOfATipThatIsBeingStoredIsBusy`. Expected failure: `TestRetractPublishesNoReasonOfATipThatWasCancelledBeforeARestart`.
