# Open: tips take minutes if colluders drop while no directory monitors

**Found by** the scenario `no-directory.toml`, whose p99 is 236 s among 1,000 peers. Nothing is lost.

**Cause.** A tip crosses eleven layers. If 30% of the hops fail, about one window in eleven is released.

**Failed attempts.** [Overlapping windows](../tree-limit-and-window-bursts.md) halved the tail, and no retry policy can reach 35 s. A wider tree names senders, and [keys per edge](../per-edge-keys.md) cannot be built.

**When it happens.** Every roster of an operator has the operator's node, and any quorum of the directories elects a monitor. So colluders must begin to drop while no quorum runs, when no tip is accepted either.

**With [one-round trees](../one-round-trees.md)** the p99 is still over 2 minutes, because a stem has eleven relays. Among six relays, `churn-without-a-monitor.toml` left a tip
pending for over 20 minutes with 1 of 64 seeds. With three stems and pairs, none of 256 seeds does, and it is now an ordinary schedule.

Expected failure: `TestDroppersDelayNoTipWithoutAMonitor`.
