# Open: tips take minutes if colluders drop while no directory monitors

**Found by** the scenario `no-directory.toml`, whose p99 is 236 s among 1,000 peers. Nothing is lost.

**Cause.** A tip crosses eleven layers. If 30% of the hops fail, about one window in eleven is released.

**Failed attempts.** [Overlapping windows](../tree-limit-and-window-bursts.md) halved the tail, and no retry policy can reach 35 s. A wider tree names senders, and [keys per edge](../per-edge-keys.md) cannot be built.

**When it happens.** Every roster of an operator has the operator's node, and any quorum of the directories elects a monitor. So colluders must begin to drop while no quorum runs, when no tip is accepted either.

**Offline relays do the same among six.** In `churn-without-a-monitor.toml`, 1 of the seeds 1 to 64 leaves a tip pending for over 20 minutes, both at 3a421ae9 and at 7a8d8afc.
With a monitor, or without offline peers, all 64 runs end within 215 s. The retries' backoff is the likely reason for the length, and was not traced.

Expected failures: `TestDroppersDelayNoTipWithoutAMonitor` and that open schedule.
