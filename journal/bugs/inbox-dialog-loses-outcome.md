# A closed dialog hid a failure, or denied a sent answer

**Found.** An independent test of the web inbox, with a node that was down or slow. Esc also erased a draft, a question stayed signed, and a joiner blocked sending.

**Cause.** The outcome and the text existed only in the shared dialog, and every exception counted as a refusal.

**Fix.** Each submission owns its outcome and text, which move to the sidebar when the dialog closes. Esc keeps a draft, each question starts unsigned, and the fields have the counter and the warning of a tip.

**Test.** `TestInboxReportsTheOutcomeOfAClosedDialog`, `TestInboxOpensEachQuestionUnsigned`, `TestInboxCarriesTheCountsOfASecret`.

**Cost.** Invisible characters in a reply get a warning, not a refusal.
