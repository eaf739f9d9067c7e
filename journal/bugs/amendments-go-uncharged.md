# The leak budget can undercount answers and amendments

Open. `TestChannelIsChargedForRemovedCorrections` in `internal/host/conversation` is expected to fail. No test covers the retries.

## The problem

A desk counts a tip's answers and amendments by their markers in its log. A channel that continues after retention has removed them is charged nothing for them, so
the linked series can exceed `max_channel_length`. A marker is also signed before the first attempt, so it cannot show retries or outages, which a channel's own tips pay for.
[The manual](../../docs/replies.md#the-leak-budget) lists all cases. Their effect on the estimators has not been measured.

## Options

None of these was built.

| Option | Why not, or the cost |
|---|---|
| Store the count with the channel | The desk must count after each delivery, and still misses what expires while it is off. Its disk would show that the channel has answered |
| Charge each answer as several broadcasts | A channel of 8 would allow hardly any, even without a retry |
| Raise the final receipt's `linked_count` by the exposure | It counts only if the client waits for that receipt and keeps it. This is the likeliest next step |
