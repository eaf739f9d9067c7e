# Colluders can test a suspect by delaying its acceptance (open)

The [study of acceptance timing](acceptance-timing.md) left this. If a channel continues on each acceptance, colluding neighbors that deny a node its evidence
for over 7 s see whether the channel pauses. That was possible at 0.4% of the nodes in 2 minutes, so it names fewer senders than P4 allows.

**Cause.** An acceptance needs the neighbors' evidence, and P1 forbids reporting it without.

| Option | Why it was not built |
|---|---|
| End the channel after a late acceptance | A wrong suspect ends nothing, so colluders have as many tests. The right one ends the channel, which is a clearer sign than a pause |
| Hide a longer time | Every acceptance takes that much longer, and a longer denial still shows |

A client that submits on a timer, or without waiting, is not affected. `TestLongDenialShowsInAChannelsAcceptance` shows the leak.
