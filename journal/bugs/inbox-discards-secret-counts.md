# Open: the inbox can exceed a tip's limit, and repeat a revision

**Found.** An independent test of the web inbox, after retention and at a second desk.

**Cause.** The page discarded the receipt's `linked_count` and `revision`.

**Partial fix.** It shows both as text to save with the secret, and sends the highest that it has had. The open page keeps a digest of each secret for that.

A [keyring](../keyring.md) needs no such line: the node counts from its own log, its archive and its backfill. The page also reports a correction that another has superseded.

**What remains.** A user who has a keyring, or does not save that line, uses another page, at a desk that lacks the earlier amendments: they are pending elsewhere, or fell into a gap, or have left its archive.

**Why no page can close it.** That page and that desk have the same input as before the tip's first amendment, which they must send. Each other source of the counts fails:

- The browser's storage does not reach another computer, and its writes would show that this one has amended a tip.
- A revision from the clock would publish the time of the submission, and so show a deferral. It would not carry the count either.
- Only Chromium lets a page write a file, and most users of the page have pasted the secret elsewhere.

**Test.** `TestInboxCarriesTheCountsOfASecret`. Expected failure: `TestInboxGivesTheCorrectionOfAnotherPageANewRevision`.
