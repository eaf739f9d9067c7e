# A double click erased a secret, cancelled a tip or skipped a confirmation

**Found.** An independent test of the web inbox, at several window sizes. It also made a sent question look unsent.

**Cause.** The first click put another control under the pointer, or emptied the field.

**Fix.** No button takes the second click of a double click. The irreversible ones also need the pointer to have aimed at them.

**Test.** `TestInboxIgnoresTheSecondClickOnIrreversibleControls`.

**Cost.** Two quick clicks on one button count as one.
