# The inbox discarded an answer's draft, and the text of a failed amendment

**Found.** By an independent test of the web inbox, from reading.

**Cause.** Any edit of the secret's field emptied the list of replies with their drafts, also one that only added a count. A field was cleared once its text was stored, and only the sidebar showed it again after a failure.

**Fix.** The list stays while the field has the same secret. After a failure or an unknown outcome, an open dialog gets the text back.

**Test.** `TestInboxKeepsAnAnswersDraftAndTheTextOfAFailedCorrection`.

**Cost.** None.
