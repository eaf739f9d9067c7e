# The inbox's screen differed from what had happened

**Found.** By an independent test of the web inbox. A second click showed "Not sent" for a sent tip. A paused node showed
"Connected", and sent a tip that was "not stored yet". A refused repeat "may have been sent", and a closed channel was "not
closed".

**Cause.** Requests had no timeout, and a missing answer was shown as a definite one.

**Fix.** Send does nothing in an empty form. Requests end after 10 s. The tip leaves the page only after the node has
answered a status request, and the text then says that it may be sent. A refused repeat is "Not sent" once its stamp has
expired. A closure is repeated until the node answers.

**Tests.** `TestInboxReportsANodeThatHangs`, `TestInboxReportsARefusedRepeatAsNotSent`,
`TestInboxConfirmsAClosureWhoseAnswerIsLost`, `TestInboxSettlesAnUnknownOutcomeWithoutASecondBroadcast`.

**Cost.** A refusal after a lost request shows only after a minute, because the lost one could still arrive.
