# Late bitmaps made the queued tips of a channel fail

Found by the random fault schedule 3164.

Under the behavior `split`, each attempt revealed something about its sender. Once a channel had spent its budget, the desk withheld its queued tips, so a corrupt monitor decided that tips fail.
Replacing a monitor after 6 late bitmaps did not suffice: 5 of 9 seeds still failed.

**Fix.** A bitmap needs a [second directory's signature](../countersigned-bitmaps.md), so one directory cannot split a round, and no tip is withheld for that.

**Tests.** The schedule `split-bitmaps-fail-queued-tips`, and `TestOneDirectoryCannotSplitTheViews`.
