# `forward` replaced a correction by its tip

**Cause.** A catch-up can log a correction before its tip. Both have one `uri` in ninjs, so the later item, with the uncorrected text, replaced the correction.

**Fixed.** The item of an amended entry has the latest amendment as its text. The test is `TestNinjsEntryThatFollowsItsCorrectionDoesNotUndoIt`.

It also missed a retraction if only a correction had matched, or if the query had changed. It now reads all amendments, and selects them by its file of authors.
The test is `TestForwardPostsTheRetractionOfAMatchingCorrection`.
