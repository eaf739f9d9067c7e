# `forward` replaced a correction by its tip

**Cause.** A catch-up can log a correction before its tip. Both have one `uri` in ninjs, so the later item, with the uncorrected text, replaced the correction.

**Fixed.** The item of an amended entry has the latest amendment as its text. The test is `TestNinjsEntryThatFollowsItsCorrectionDoesNotUndoIt`.
