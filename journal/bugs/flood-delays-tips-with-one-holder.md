# In a flood, a node with one honest neighbor got tips 2 minutes late

The documents listed it as a limit, against P1.

**Cause.** Only a refused message with exactly two holders started a prompt review.

**Fix.** One holder suffices.

**Test.** `TestMessageWithOneAnnouncerIsRecoveredPromptly`.

**Cost.** One colluding neighbor can cause a review every 15 s during a flood.
