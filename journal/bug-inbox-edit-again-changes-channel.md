# "Edit again" put a tip into whichever channel was selected

**Found.** By an independent reading of the web inbox.

**Cause.** Only the text was restored, so the tip could be linked to another story.

**Fix.** Restoring a tip into an empty form selects its channel too, or asks for a new choice if that is gone.

**Test.** `TestInboxRestoresTheChannelOfATipThatIsEditedAgain`.

**Cost.** None.
