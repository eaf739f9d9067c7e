# Tokens without a flood

## Problem

[1,000 real processes](cost-of-checkpoints.md#with-the-tree-of-eleven-layers) at 60 tips/s had a p99 of 26 to 48 s, and required tokens in every run, although the threshold is 450/s.

Builds that logged each submission, attempt, release and checkpoint showed the trigger in four runs of four. A directory reported saturation when its pool had grown twice in 6 s, whatever the load.
On a starved machine that happened at about 5 tips/s. Saturation has no grace period, so every pooled tip and every tree in flight was dropped. All desks then drew their stocks, which is
about 300 s of signing by calculation. The allowance of 1,000 tokens/s lowered no load, so the machine only got busier: it had no idle time left, and hop success fell from 99.5% to 95%.

The simulator showed a second trigger. If most relays are slow, they report a backlog, and 40 tips/s enforced tokens.

## Options

The test is that of `TestTokensBoundAFloodOnThinUplinks`: 80 tips/s on uplinks of 3 Mbit/s, for which the directories' estimate had been added. Each row has seeds 1 to 4, and includes the changes above it.

| Version | Tokens after | Acceptance, p99 |
|---|---|---|
| Before | 11 to 17 s | 14 to 24 s |
| Without the directories' estimate | 23 to 26 s | 21 to 34 s |
| A relay reports a backlog only if the tips since it last kept up would fill a quarter of its uplink. The meter counts arrivals | 21 to 25 s | 23 to 32 s, and **one run broke P5**: a returning flood stayed just under the backlog of 4 s |
| A lag of 2 s suffices if the tips would fill half of the uplink. Chosen | 12 to 13 s | 11 to 15 s |

Slowness only delays a count, so it cannot raise the mean rate since a node last kept up. A liar has to send the tips, or be most of the relays.
The last rule applies only below half of `max_broadcast_rate`. Above that, admission sees the congestion, and an honest overload should keep its grace period.

The meter used to count verdicts. Slow directories then hid a flood, and their recovery looked like one. Each directory now reports its listed and pooled tips, and the meter counts the growth of the second-highest sum.
The credit after an outage stays, because restarted directories refill their pools at once. A fixed least rate was rejected on paper: the thin flood has fewer bytes than the honest peak.

## Cost

| Scenario | Seeds | Acceptance, p99: before | After |
|---|---|---|---|
| `flood-thin-uplinks.toml` | 1, 2 | 24, 24 s | 20, 18 s |
| `flood-churn.toml` | 1 | 27 s | 26 s |
| The test above | 5, 6 | 17, 15 s | 21, 13 s |
| `flooding-member.toml` with 150 peers at 6/s | 1, 2, 3 | 22, 20, 22 s | **34, 24, 30 s** |

No promise was broken. The last row is worse because a flood above the threshold now gets its whole grace period, which the estimate cut short in the seed that was traced.
With 1,000 peers it has 30 s, and was not run before. The later builds also limit gossip's requests to directories.

A flood below the threshold is no longer noticed if only the directories are too slow for it, or if most relays carry under a quarter of their `upload_mbit_s`.

## Result

`treecast-lab cost` at 5,000/s for 100 s, on a machine with a load average of 60 to 90, refused 28,418 tips before, and delivered all afterwards, in one run each.
**Two runs of 10 minutes still failed,** at load averages of up to 750. In the one that was traced, no tokens were required, but the pools filled within a minute. The directories then listed only about 2,300 tips/s,
also after the load average had fallen to 100. The cause of that rate was not examined.

The same 1,000 processes ran alternately on an idle virtual machine with 32 AMD EPYC cores, both with the logging. The second build is 783b3af with the five commits up to ae59413.
It also has a cheaper header cipher, that limit on requests, and colluders with a node's runtime settings, so the gain in CPU time is not this change's alone.

| Build | Run | Tokens enforced at | Refused | Submit to 99%: p50 | p99 | Maximum | Release to 99%: p99 | Acceptance: p50 | p99 | CPU per delivery | Wait for the host's CPUs |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2fe676c | 1 | 72 s | 2.3% | 9.7 s | 35.7 s | 47.1 s | 14.3 s | 23.1 s | 45.6 s | 819 µs | 126 s |
| | 2 | 92 s, after the load phase | 1.0% | 4.5 s | 18.8 s | 29.3 s | 1.0 s | 8.9 s | 26.3 s | 653 µs | 2 s |
| | 3 | 36 s | 2.0% | 11.8 s | 49.3 s | 66.8 s | 28.1 s | 21.9 s | 71.3 s | 830 µs | 13 s |
| After | 1 | Never | 0.9% | 4.4 s | 17.6 s | 32.6 s | 0.9 s | 8.3 s | 21.6 s | 626 µs | 7 s |
| | 2 | Never | 0.8% | 4.3 s | 17.5 s | 27.5 s | 0.9 s | 7.7 s | 21.6 s | 612 µs | 5 s |
| | 3 | Never | 0.7% | 4.2 s | 17.3 s | 27.7 s | 0.8 s | 7.0 s | 21.3 s | 604 µs | 5 s |

No run had a violation or a gap. From 60 to 90 s, the honest nodes now use 16 to 17 cores, the colluders 4 and the runner 0.8, and the disk takes about 190 MB/s.
Two more runs on a shared machine got only about a third of its cores, and accepted under a seventh of their tips before they were stopped. One was of each build. 200/s has not run on real processes.

## The remaining 17 s

That is the protocol's own p99 for this workload: the simulator has 17.2 s at 60/s, and 17.3 s at 200/s with 1.2% refused. Of the slowest 51 tips in each real run, 50 or 51 were in channels.

| Phase | Single tip | Tip of a channel |
|---|---|---|
| To the receipt, with the runner's and the node's syncs | 0.6 s; simulated 0.02 s | 0.5 s |
| Waiting for a round, simulated | 0.3 s | 0.3 s |
| Tree or window, simulated | 2.6 s | 6.5 s |
| A second burst | For 0.4 to 0.8% | **9.9 s, for 5.3 to 6.3%** |
| Release to 99% | 0.5 s | 0.3 s, after its listing |

Four fifths of the channels' retries follow a window that the sender has skipped on purpose. Channels have 37% of the tips, so 2% of all need two windows.
With `window_skip_percent = 0`, which spends anonymity, the simulator's p99 is 7.6 s. Real processes would still miss 8 s, because a channel's median is 7.8 s there.
The tree limit and queues at the desks add nothing. About 0.4% of the tips wait 20 s for their first attempt. That is the share whose senders are killed for 3 s, and the p99 leaves those out.

## A lasting overload

These runs also showed that [a fourfold overload left tips pending for minutes](bugs/shed-retries-look-like-spare-capacity.md), both before and after this change.
