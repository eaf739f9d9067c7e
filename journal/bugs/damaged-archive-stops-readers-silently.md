# A damaged chunk of the archive stopped all readers, and nothing reported it

**Found.** By an independent test of the clients, on real processes.

**Symptom.** After one bit of `archive/0` had changed, `forward`, `tail --follow` and the web inbox stopped at the next tip with a secret. The status had no warning, and `send --secret-file` failed without a cause.

**Cause.** The chunk may have any tip's retraction, so each read of such a tip fails. Those readers repeat a failed request without a message, and the status knew only of failures of the log itself.

**Fix.** A failure to read the archive, the pins or the watches gives the warning and the metric `log_unreadable`, which the inbox shows.
`forward` and `tail --follow` print the node's reason once, and an expired submission names the failure of its first attempt.

**Not changed.** Readers still stop until the file is readable or deleted. Passing it could show a retracted tip as valid.

**Test.** `TestDamagedFileThatStopsReadersIsReported`, `TestFollowReportsEachNewFailureOfTheNode`, `TestExpiredSubmissionNamesTheFailureOfItsFirstAttempt`.

**Cost.** The warning lasts for 70 s after the repair.
