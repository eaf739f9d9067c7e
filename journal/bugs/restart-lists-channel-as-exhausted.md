# Just after a start, an open channel was listed as exhausted

An independent test of the outbox saw `remaining` 0 for under 0.1 s, for which the web inbox advises closing the channel.

**Cause.** A node starts from its previous roster, whose `max_channel_length` can be lower.

**Fix.** While the node checks a stored channel, it lists at least 1. The count can still be too low until the roster in force is activated.

**Tests.** `TestOutdatedLengthLimitAtStartEndsNoChannel` and `core/restart_lists_channel_as_exhausted`.
