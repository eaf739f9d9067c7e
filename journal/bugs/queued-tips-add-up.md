# Queued one-shot tips added up to name their sender

The threat model said that queued one-shot tips can be linked in a quiet network, but not what that costs.

**Cause.** The copies of a one-shot tip do not merge, so each reveals about a bit. That is harmless only if the tips cannot be linked.

No estimator links tips by their times, so a channel stood in for a perfectly linked queue: 153 desks among 1,000 simulated peers each queued 16 tips under
`drop-first`. Each cell is the named share of one run, with the upper end of its 95% interval.

| Linked tips | 2 | 3 | 8 | 16 |
|---|---|---|---|---|
| Without windows, as an unlimited channel | 1.3% (4.6) | 4.6% (9.1) | 12% (19) | 42% (50) |
| With a window each | 0.7% (3.6) | 0.7% (3.6) | 0% (2.4) | 0% (2.4) |

**Fix.** From the third linkable tip on, each gets a window. Tips are linkable while they are pending together, or if little else was broadcast between them.
Refusing them beyond a budget would have left a desk two pending tips instead of 64.

**Tests.** `TestQueuedOneShotBroadcastsTravelInWindows` and `TestConsecutiveOneShotBroadcastsTravelInWindowsOnlyInAQuietNetwork`.

**Cost.** The median latency of those queues rose from 13 to 22 s. The mixture of two plain tips and later windows was not measured, nor was a queue of 64.

The p99 of `scenarios/peak.toml` among 1,000 peers rose from 5.3 to 18 s, and the median from 3.8 to 3.9 s, in one run each. Its busiest desk sends over 1% of the tips
and has a standing queue. Counting only tips that had not yet left gave 16 s, with 25 of 28 windows at that desk, and was dropped. Exempting queues in a busy network was
rejected: colluders can make a quiet network look busy with tips that they know to be their own. That way they can still defeat the rule for tips that are not pending together.
