# The outbox and admission on the chain

The outbox decided acceptance from its neighbors' acknowledgements, with rules for second checks, hanging disks, removals, floods and skipped predecessors. The chain replaces all of them with a search for a listing.

## Where the outbox differs from the first design

| Design | Built | Reason |
|---|---|---|
| A dropped tip gets one more burst, at most twice | A repeat is retried until the tip returns, for at most one series | A burst fails 1% of the time, and far more often while leaves shed. The tip would then block its channel for a day |
| A restored channel continues after its latest listed tip | All stored channels end | The listing proves a lost state, whose withheld tips and spent budget are unknown. Continuing also needs the body |
| A gap in the search ends a channel | It waits for a fresh checkpoint | The chain refuses a second tip for a sequence, and an ordinary long outage should end nothing |
| A late checkpoint costs the whole budget, like a late bitmap | It costs 1 bit, and a late node accepts on a grid of 2 s | An even split reveals 1 bit, and one failover of the leader would have ended every active channel |
| Only anonymous tips of large networks are renewable | All are | An unsent tip must outlast any outage |

Among 1,000 simulated peers (`chained-channels.toml` with the fast ciphers, stopped after 8,046 acceptances), the deciding checkpoint arrived 0.9 to 1.8 s before its effect, so nothing was charged. Larger networks were not measured.
A node that skips the deciding height accepts by the next one, and is not charged. That did not occur in this run.

On a devnet of 8 nodes with 2 of the 4 directories paused for 10 minutes, one feed sent 11,870 tips of about 300 bytes without a refusal. Another node delivered all of them meanwhile, and all were accepted 5 s after the pause.
Each write of the outbox holds all pending messages, which would be 50 MB with full-size tips. That was not measured.

## Admission

| Input of the meter | Result |
|---|---|
| Verdicts and the replicated height's lag alone | Saturated uplinks slow the directories too, which hid the load. Among 80 peers with 8 Mbit/s and four times the capacity, 5% were refused, and the median delivery took 165 s |
| Verdicts plus the pool's growth; the lower of that lag and the gossip's | 167 s. The leaves were shedding, and only the listed IDs were searched for their signature |
| The same, with the signature of the pooled IDs (kept) | 76% refused, and 5.9 s. The build also had the directories' limit on uncommitted bytes, so the two gains are not separated. The third release had 72% and 4.4 s |

In that last run, directories with 8 Mbit/s listed only about 20 tips a second, so 2,840 delivered tips were still pending at its end. With appends by fingerprint none were: 9,599 were accepted, against 10,161 in the third release.
Admission does not follow the chain's own throughput, because directories could then make every desk busy.

The first `FloodMeter` took the time before its first checkpoint for an outage, and so had credit for 262,144 verdicts. It also lacked two of the old limiter's rules: the grace period ends after 25 s' worth of excess, and tokens stay announced for 10 s.
Without these, 63 to 79 of 138 honest tips were accepted in `TestTokensBoundOneMembersFlood`, which needs 92.

| One run each, fast ciphers | Third release: accepted, p99 to 99% of the peers | With the chain |
|---|---|---|
| `flooding-member.toml`, 100 peers | 325 of 353, 33 s | 348, 17 s |
| `flood-thin-uplinks.toml` | 950 of 1,039, 27 s | 1,039, 20 s |
| `flood-churn.toml` | 88 of 153, 7.6 s | 74, 14 s |
| Five times a capacity of 30 a second, 200 peers | 3,769 of 13,761, 78 s | 3,862, 92 s |
