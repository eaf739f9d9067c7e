# Failed broadcasts took all trees

Independent tests of the history and of the core cut a desk off for longer than its retention, with 16 or 20 broadcasts of one channel pending.
Half were still pending two minutes after its return, new broadcasts failed, and unrelated one-shot tips were not sent.

**Cause.** A successor that did not spread made all failed predecessors due, even if it could not spread because retention had removed it.
The oldest due entry got each tree, so six failed ones took them all.

**Fix.** A successor that the log cannot serve causes no resend. Resends come after all other anonymous bursts. Strict priority for pending broadcasts
was rejected: declined successors are repeated for 20 minutes, and would starve the predecessor that they wait for. So within the channel, resends and
repeats take turns. The sender cannot ask which predecessor the neighbors lack without naming itself.

**Tests.** `TestFailedBroadcastsDoNotDelayTheLastBurstsOfTheirSuccessors`, `TestResendsTakeTurnsAndYieldToPendingBroadcasts` and the schedule `resends-take-every-tree`.

**Cost.** A blocked channel waits while the desk's other tips fill every tree.
