# After a restart, a retraction's reason was published although its tip was cancelled

**Found.** By an independent test of the web inbox, on real processes.

**Symptom.** The node stored a cancellation, and was killed before its answer. The page repeated the request, got `not_found`, and published the retraction without a tip. It also published a correction of a tip that it had just cancelled.

**Cause.** A cancellation erases the tip's author key from the disk, so only the running node knows it. The page took `not_found` for "the tip has left", and skipped its check for a stored tip if the secret had a checksum.
`retract` had the same gap with a file that lacks the tip's ID.

**Fix.** The page amends a tip that its desk does not know only at a second request, whatever the secret's form. After an unanswered cancellation, so does `retract`, and a failed lookup counts as an unknown tip.
Both now also warn if a pending correction prevents the cancellation.

**Rejected.** Storing the author keys of cancelled tips, which would leave evidence on the disk.

**Cost.** A second click or command at a desk that lacks the tip. A `retract` that is interrupted and run again has no memory of its unanswered request, and relies on the tip's ID in the file.

**Test.** `TestInboxAsksBeforeItAmendsACancelledTip`, `TestRetractSendsNothingAfterAnUnansweredCancellationOfAnUnknownTip`, `TestOnlyAnUndeliveredTipWithoutAnAmendmentIsCancelledByItsSecret`.
