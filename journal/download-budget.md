# A download budget, and skips as exact gaps

**Problem.** A desk whose link is slower than the tips [fell behind without a limit](bugs/slower-downlink-collapses.md), and reported only time gaps, an hour late.
The options without numbers were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| Where sizes come from | Offers: every node pays for them 16 times, and a neighbor can lie | Two bytes in each signed listing, 55 in place of 53 |
| What a skip is | A range of positions in the progress: a crash forgets it, and a replay could be delivered early unless the bar rose, which stops early delivery for up to two hours. One record with many IDs: the index has one key per record | One keyed gap per ID. The lookups that prevent a second delivery then also cover crashes, replays and new epochs. The API merges the records |
| Whether to use offers | Never: it saves about 8 kB/s, but the directories could then stop delivery, and draw further trees from a sender | Offers are taken while the bucket is over half full |
| When the desk's own tip has returned | At one offer: a colluding leaf could offer it to some desks, and see whether a retry follows. At a later checkpoint: the retry would be later than other desks', which marks the sender as one with a budget | At the usual moment, if it is listed or 5 of 8 outbound neighbors have offered it |
| Traffic other than bodies | Charge all of it: junk would displace every tip. Subtract a constant: at 200 tips/s it would waste about 0.4 of 1 Mbit/s | Charge it up to a fixed rate |
| Retractions | Fetch those of the tips that the desk has: the listing would have to name the tip, and the choice would show what the desk stores. Rank them by size only: a long correction is skipped first | A bit in the listing, and a third of the rate |
| History | Skip it after 20 s too: an idle link would lose a night's tips | It gets the surplus, and is skipped at the floor |

With 20% colluders, 1% of the desks have 5 colluding neighbors, who can keep a tip that only a colluding leaf has from being retried [until one of them is replaced](bugs/colluders-hold-declined-tip.md). 5.6% have 4, who can
draw retries while the directories are down. Both figures are calculated, and no adversary of the lab tries either.

**Measurements.** `radio-desks.toml` with 200 peers and 4 trees per round carried 147 tips/s of 64 to 3,000 bytes. The 11 honest desks with 1 Mbit/s that ran throughout received 0.980 to 0.990 Mbit/s, with 2 s added to the interval for the burst.
Payloads were 87 to 91 kB/s, checkpoints 10 to 12, offers 7 to 9, and all headers and statuses 12. Each delivered all 2,937 tips of up to 1 KiB, and skipped 2,848 to 2,943 longer ones.
On real processes, a desk with 0.4 Mbit/s received 8.98 Mbit in 23.8 s, without IP and TCP headers, while 20 Mbit of tips were sent.

**A wrong check.** The first version of the checker counted the 30 s from the sender's report. It flagged tips that were listed while both the desk and the sender were down, and so were history
when the sender reported them. It now requires the desk's presence since the chain's decision.

**What the scenario found.** With 1,000 peers, 306 deliveries or skips were late by that first check. Those that the second check kept were tips of channels that continued across a desk's absence. Each predecessor
had its own 20 s from the arrival of its checkpoint, and now has its successor's deadline. 24 stayed late, by up to 12 s, because older checkpoints got a third of what the *reserve* leaves: 11 kB/s.
With half of what the fixed traffic really leaves, none is late.

**Resulting limits.** A new tip is skipped 15 to 20 s after its listing. While the directories are down, no listing gives the sizes, so the node takes as many tips as fit, in order and up to 2,048 behind the newest.
