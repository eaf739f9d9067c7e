# "Edit again" put a tip into whichever channel was selected

**Found.** By an independent reading of the web inbox.

**Cause.** Only the text was restored, so the tip could be linked to another story.

**Fix.** Restoring a tip selects its channel too. If that is gone, or the form has text for another channel, the page asks for a
choice before it sends. The first fix covered only an empty form: with one space in it, Chromium still sent an unlinked tip in
the selected channel.

**Test.** `TestInboxRestoresTheChannelOfATipThatIsEditedAgain`, `TestInboxAsksForAChannelWhenATipIsAddedToAnotherDraft`,
`TestInboxRestoresTheNameOfAChannelThatWasNotOpened`.

**Cost.** None.
