# A thread that was hidden for a minute got no new parts

**Found.** An independent reading of the clients suspected it. In Chromium, they appeared only after "Show the newest".

**Cause.** Only the list of all tips was loaded again by itself.

**Fix.** A thread is loaded again too, unless the user is reading it or has paged back.

**Test.** `TestInboxContinuesAThreadThatWasHidden`.

**Cost.** None.
