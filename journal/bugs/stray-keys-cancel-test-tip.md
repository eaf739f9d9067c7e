# A browser test cancelled its own tip now and then

**Found by** a run of CI, in which `TestInboxOfANamedTokenEndsWithIt` found its tip cancelled instead of accepted.

**Cause.** The test pressed Tab and Enter after Send, although the page asks for no confirmation. If the receipt had arrived by then, the next control was the tip's Cancel button. The page did what those keys ask for.

**Fix.** The test no longer presses them. Its checks are unchanged.
