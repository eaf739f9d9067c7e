# The files of expired logins stayed on disk

**Found.** By an independent reading of the login's fixes. Their names show when the inbox was opened.

**Cause.** Only the next login removed them.

**Fix.** The node removes them at its start, and checks once a minute.

**Test.** `TestFileOfAnExpiredSessionIsRemovedWithoutALogin`.

**Cost.** A clock that is days ahead for a while ends the sessions for good.
