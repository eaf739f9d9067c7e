# A tip with a token of the previous key stayed pending for minutes

`TestOperatorCommands/UpdatesLoseNoTip` timed out in 2 of 16 runs.

**Cause.** The token key changed while tokens were required, and the only directory restarted with its new key and lost the successors in its pool. The other nodes still pooled them with the old tokens,
which the directory refused. Their sender does not repeat a pooled tip, so it waited for 256 checkpoints.

**Fix.** A new token key makes all pooled entries tokenless. While tokens are enforced, they leave the pools, and their senders repeat them. The test is `TestNewTokenKeyDropsTheEntriesThatNoDirectoryWouldTake`.
