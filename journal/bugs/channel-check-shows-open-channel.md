# The status after a start showed a colleague's open channel

**Found.** By an independent reading of the code for the sender's anonymity.

**Cause.** Only a node with a channel warns `checking_channels` and is not ready meanwhile. Named tokens saw that, and the fallback to a previous key, which other members see, depended on it.

**Fix.** Both get the status of a node without channels, as the metrics do.

**Test.** `TestNamedTokenCannotSeeTheCheckOfChannels`.
