# The inbox exceeded a tip's limit, and repeated a revision

**Found.** An independent test of the web inbox, after retention and at a second desk.

**Cause.** The page discarded the receipt's `linked_count` and `revision`.

**Fix.** It shows both as text to save with the secret, and sends the highest that it has had. A page cannot write the secret's file, so a user who does not save them still repeats a revision in another page.

**Test.** `TestInboxCarriesTheCountsOfASecret`.

**Cost.** The open page keeps a digest of each secret that it has used.
