# Retries whose cause colluders know

P4 holds for the retried tips alone. Whoever knows why one desk must retry in a round can guess that desk for every tip, and is right for many of the few that are retried.
All figures are simulated, with the upper end of the 95% interval in parentheses.

## A tip that returns late

A sender retries unless its tip has returned by a deadline. [Stripes](stripes.md) were meant to bound what a parent can delay, but the behavior `stalling-parent` held a tip for 3 s, and could have for 5 s:

1. It omits one push, and offers that tip before any honest neighbor does. The child requests it from no other.
2. It answers each such request a little later. A node's timeout follows the mean latency of replies, and with stripes nearly all replies are the colluders'.
3. It pushes the tip just before its answer, so the child counts no miss and keeps that parent.

| Option | Verdict |
|---|---|
| A longer `retry_delay_ms` | It would need 5 s more, on every retry |
| The sender waits while a neighbor offers its tip | Colluders that hold a tip could then move the retry of chosen suspects, which is the same test |
| The median of the links' latencies as the timeout | Each colluding neighbor still gets 600 ms and more |
| **After 200 ms and two of its own round trips, every idle outbound link is asked** | Chosen. No neighbor can extend that, and it does not depend on who sends |

| Run without a quorum of directories | Before | After |
|---|---|---|
| 260 peers, seed 551000: the slowest tip to the last desk | 3.15 s | 1.39 s |
| The same: tips that some desk lacked after 2.2 s, in the last 20 s | 35% | None of 6,412 in all |
| The same: duplicates per delivery | 0.9% | 1.6% |
| 64 peers without skipped attempts: retried tips that were named | 7 of 9 | Only one tip was retried |

**A wrong guess.** The first runs held half of the tips beyond the deadline, and caused no retry. A listing prevents a retry too, and in a small network it arrives first.
Among 50,000 desks it does not, so the scenario stops the directories.

## The times of pushes

`retry_deadline` lost evidence on a control whose deadline fell among the pushes: -0.10 nats per tip. It gives a desk that no colluder heard the mean of those that one did, and with stripes only
the earliest are heard. `push_time` assumes nothing about the others, and gains 0.038 ± 0.004.
