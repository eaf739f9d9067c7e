# "Edit again" destroyed an unsent tip

**Found.** By an independent test of the web inbox. A tip that was restored while another was being saved vanished with it. A
reload also dropped such a tip without a warning.

**Cause.** A stored tip cleared the whole form, and only the form counted as unsaved.

**Fix.** Only the sent text is removed, and any tip behind "Edit again" triggers the warning.

**Test.** `TestInboxKeepsATipThatIsEditedAgain`.

**Cost.** None.
