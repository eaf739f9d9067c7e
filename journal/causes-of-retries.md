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

The sender also checks for its tip once more when the retry's round begins. With rounds of 1,100 ms, that moves the deadline from 2.2 to 2.9 s and delays no retry.
A `retry_delay_ms` of 2,800 would add a round whenever the slots are extended.

A desk with a download budget takes no pushes and keeps the former timeouts, so a neighbor can still hold up a tip there. No scenario tries that.

## Late root cells

`poor-links` had named 3.6% of the retried tips (7.7), and 3.9% (8.2) in a second run. That network has so many failures that it was mostly a small sample. But it pointed to a leak in a healthier one.
Among n online honest desks, let L be late in a round, and let s desks' worth of attempts fail anyway. Guessing a late desk for each tip of the retry's round names 1 / (s + L) of the retried tips.
[The skips](bugs/rare-retries-are-named.md) were sized for what first hops can destroy, which gave s = 6 to 8 up to 1,000 desks and 18 among 50,000. One desk with a poor link per round is usual.

| Option | Verdict |
|---|---|
| A desk that has measured late rounds spreads its retries, or sends two trees | It cannot measure one late round in 700, and spreading fails if colluders know the time of submission |
| Spread every retry over 4 rounds | Every retry takes 1.6 s longer, with the same weakness |
| Skip only while a monitor sees late desks | Colluders can make one desk late by sending it traffic, and a corrupt monitor would report none |
| **s = 24 at every size** | Chosen. It bounds one guess per round to 4% whatever the cause, and replaces the model of aimed drops and the separate share for split trees |

In `late-rounds.toml`, 260 peers have 1.3 late desks per round. With seed 551000, **5.4% of 392 retried tips were named (8.1), and afterwards 1.8% of 1,049 (2.8).** Two new seeds gave 2.9% of 2,230 (3.6).
As before, that lowers no sender's risk of being guessed. It lowers the colluders' certainty.

`poor-links` then named 2.4% (3.5) of 1,016 retried tips on eight new seeds.

**The price** is the skipped share: 14% instead of 3.2% among 250 desks, 3.4% instead of 1.1% among 1,000, and 0.07% instead of 0.05% among 50,000. The p99 is now a retry up to 3,400 desks instead of 1,100.
The leak budget credits at most 1% of skips, because all of them would have permitted a seventh tip and larger bursts among 250 desks.

## The times of pushes

`retry_deadline` lost evidence on a control whose deadline fell among the pushes: -0.10 nats per tip. It gives a desk that no colluder heard the mean of those that one did, and with stripes only
the earliest are heard. `push_time` assumes nothing about the others, and gains 0.038 ± 0.004.

**A neighbor whose uplink is 80% used is not asked a second time.** In `morning-return.toml`, those requests had raised the duplicates 2.4-fold, and the refusals from under 0.5% to between 2 and 7%. Asking it 800 ms later
left one of two seeds with late history. So colluders that fill the uplinks of a desk's honest neighbors with requests for history can delay its tip as before. No estimator tries that.
