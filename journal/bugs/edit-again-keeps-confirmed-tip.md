# "Edit again" left a confirmed tip in the draft

**Found.** By an independent reading of the web inbox, then reproduced in Chromium. During "Outcome unknown", "Edit again" appended the tip
to another draft, once for each click. That draft could be sent at once, and kept the tip after its confirmation, so the text could be broadcast twice.

**Cause.** The page recognized the tip only as the whole draft or, at the confirmation, as its start.

**Fix.** The page finds the tip as whole paragraphs anywhere in the draft. It then appends no second copy, blocks sending while the tip
is unconfirmed, and removes it at the confirmation. A copy that the user has changed is a new text, and stays.

**Test.** `TestInboxRemovesAnAppendedTipAtALateConfirmation` and `TestInboxSendsNoDraftThatContainsAnUnconfirmedTip`.

**Cost.** The rest of such a draft cannot be sent until the node answers or the user deletes the tip from it.
