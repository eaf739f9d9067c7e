# The inbox could not cancel an unsent tip that had a correction

**Found.** By an independent test of the web inbox.

**Cause.** A tip can be cancelled only after its unsent amendments, and only the form for tips had a button for that.

**Fix.** Every pending question, answer and amendment has the button.

**Test.** `TestInboxCancelsACorrectionAndThenItsTip`.
