# An ended channel's name was silently freed

An independent test of the clients repeated a story with `new_channel=true` after 4,096 others, and it was broadcast again.

[The account](exhausted-name-silently-reopens.md) has the cause, the fix, the test and the cost.
