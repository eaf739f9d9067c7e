# An unbound token could split the directories of two releases

**Found by** a review of the directories' fixes, as a lead. A unit test confirmed it.

**Cause.** This release removes a token that its holder has not attached, and 25a6ab51 lists it. One entry with such a token gave them different checkpoints, and stopped the side without a quorum.
Only a corrupt directory can append or propose one, because every node verifies the tokens that it pools.

**Fix.** The token is kept while two or more directories report the earlier rules. One such report cannot suffice, or a corrupt directory could switch the removal off.
The last directory of the earlier release can therefore still be stopped, as can any directory before the epoch's first checkpoint. [A corrupt leader can do that anyway](corrupt-leader-splits-logs.md).

**Test.** `TestUnboundTokenIsKeptOnlyWhileTwoDirectoriesRunTheEarlierRelease`.

**Cost.** During an upgrade, a corrupt directory can spend a copy of an honest tip's token for longer.
