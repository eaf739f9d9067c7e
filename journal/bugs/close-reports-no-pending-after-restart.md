# `DELETE` answered `pending_count: 0` while the whole channel was pending

An independent test of the sender exhausted a channel, restarted and closed it.

**Cause.** An exhausted channel was stored without its tag, by which the closure counts.

**Fix.** It keeps the tag while one of its records has it anyway. The test is
`TestClosureCountsThePendingBroadcastsOfAnExhaustedChannelAfterARestart`.

**Cost.** For that time, the file links the name's hash to the tag.
