# A restart ended a channel for a time gap that preceded it

An independent test of the sender opened a channel after a long absence and restarted. The second tip got 409.

[The account](immediate-restart-ends-channel.md) has the cause, the fix, the test and the cost.
