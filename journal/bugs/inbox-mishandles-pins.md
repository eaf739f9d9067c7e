# The inbox erased a pin's only copy without asking, and missed pins

**Found.** An independent test of the web inbox, after retention and after going back.

**Cause.** Unpinning and searching assumed that the log has the tip, and the list of pins was loaded once.

**Fix.** Unpinning asks unless the log has the tip. A search ends with the matching pins, for which `GET /v1/pins` takes `match`. A list that lacks a pin is loaded again.

**Test.** `TestInboxAsksBeforeItErasesTheOnlyCopy`, `TestInboxFindsAPinThatTheLogHasDropped`, `TestInboxListsAPinThatWasAddedAfterItsList`.

**Cost.** One further request for each unpinning and search, and when the window gets the focus.
