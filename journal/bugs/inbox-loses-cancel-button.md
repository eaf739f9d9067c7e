# The inbox lost the Cancel button, and kept a cancelled tip's secret

**Found.** An independent test of the web inbox. The byte counter also kept the other limit.

**Cause.** An error replaced the button, and neither a cancellation nor the checkbox updated the form.

**Fix.** The error stands beside the button, and both update the form.

**Test.** `TestInboxKeepsTheCancelButtonAndFollowsTheLimit`, `TestInboxIgnoresTheSecondClickOnIrreversibleControls`.

**Cost.** None.
