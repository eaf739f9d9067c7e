# An unmute or a banner moved the text in the inbox

**Found.** An independent test of the web inbox.

**Cause.** An unmute reloaded the list, and nothing compensated for a banner's height.

**Fix.** A scrolled or paused list offers the newest tips instead, and scrolls by the banner's height. A list of older pages is no longer replaced by itself.

**Test.** `TestInboxKeepsThePositionAtAnUnmuteAndABanner`, `TestInboxKeepsOlderPagesUntilTheUserLeavesThem`.

**Cost.** None.
