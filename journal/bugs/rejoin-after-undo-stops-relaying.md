# After an undo, running relays that joined again stopped relaying

**Found by** an independent test of the operator's tools.

**Symptom.** Their own node held the port, and the invitation was spent.

**Cause.** A relay's default was `auto`, which falls back to not relaying.

**Fix.** It is `yes`, so `join` fails, keeps the invitation and says to stop the node.

**Test.** `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin`.

**Cost.** A relay that can no longer pass the test has to pass `--relay no`.
