# Open: a tip with over 256 missing predecessors waits for the catch-up

The documents listed it. The tip is late, not lost.

**Cause.** A neighbor follows a channel back for at most 256 messages. Beyond that the channel arrives with the history, behind all other channels.

**Why it remains.** A search of any depth reads one record per message and holds up that link's other searches. Its downloads precede live tips, so a few long feeds would delay
every other tip by [the whole catch-up](bug-catch-up-never-ends.md). It needs a third priority between live traffic and history, which was not built.
A tip that spread over 30 s before the node connected is history too.

**Test.** `TestNewMessageOfADeepChannelDoesNotWaitForTheHistory` is expected to fail.
