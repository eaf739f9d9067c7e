# Recovering tips that strict mode refused

## Problem

At commit c8f3dd9, `flooding-member.toml --peers 3000 --seed 1` left peer 1011 without 4 accepted tips and without a gap. A trace of that peer showed why:

| Time after its start | Event |
|---|---|
| 2 s | It dials 8 outbound links. Five announce nothing |
| 12.2 s | It closes the link to one of the three honest neighbors. The replacement announces nothing either |
| 12.5 s | It becomes strict, 12,587 entries into its catch-up |
| 12 to 18 s | The two remaining honest neighbors announce the tips, and so do 20 spare links, which do not count. It refuses them all |
| 15.7 s | The stored `CompleteUntil` passes the tips, on the word of the withholders and of links whose offers the refusals had settled |
| 35 s | It replaces the withholders. Their successors announce only the last 30 s |

So both guesses were halves of one cause: too few holders, and a refusal that counted as completeness. The 1 in 1,000 that I had accepted for a
straggler was a permanent loss.

## Options

The first four were judged on paper.

| Option | Why not |
|---|---|
| Hold `CompleteUntil` back, and take everything once strict mode ends | It lets the refused flood in, and a flood need not end |
| Let new links announce the interval again, and add up their holders | It needs a memory of every refused key, which junk evicts. At one link per 2 minutes it takes half an hour |
| The same with a link replaced every 15 s | Acceptance counts holders by link slot, so colluders would fill 5 slots much sooner. 16 overlapping sets of 8 also give forced messages 7 times the chances |
| Fetch each unknown message's fingerprint, and query the neighbors | It needs no table, but 160 bytes and two round trips per junk message, and it still depends on the present neighbors |
| One vote among 24 fresh relays, on links of their own | Chosen |

A large sample allows a threshold that is better on both sides: 6 of 24 misses with probability 1.2e-5 at the fault bound against 2.5e-2 for 3 of 8, and alone it resists 7.5%
of colluders against 6.5%. The two rules together resist 5.2%, and 3.9% if only 16 relays answer. These are the least p for which x = p + (1 − p) P(rule passes at x) runs to 1.

A voter's table is bounded by flow control and not by eviction: a voter with 4,096 unknown keys pauses until the others catch up, and drops the older half only when most voters
have stopped and none of its keys has enough votes. So a hole of any size is filled in one review, and junk only displaces the votes of the voter that lists it.

## Measurements

Before is commit 8445cf1, and after is 6543b8b. Runs of `flood-churn.toml` with `drain_limit_s = 240` in which a peer missed accepted tips:

| Withholding | Offline | Seeds | Before | After |
|---|---|---|---|---|
| 30% | 2% | 1 to 32 | 7 | 0 |
| 20% | 10% | 1 to 40 | 2 | 0 |

In 11 of those runs before and 9 after, a broadcast from the flood's onset was still pending at that limit. In two such runs of a larger variant that I traced, the sender had no token:
the scenario's issuer signs 40 a second. The three at 30% pass with the shipped limit of 1,200 s.

`flooding-member.toml`, seeds 1, 2 and 3:

| Run | Build | Ingress | p99 (s) |
|---|---|---|---|
| As shipped | Before | 17.85, 15.98, 15.52 | 25.5, 24.4, 25.7 |
| | After | 18.02, 16.68, 15.21 | 25.1, 24.9, 25.7 |
| 200 peers, 300 s | Before | 32.84, 35.41, 34.16 | 12.9, 11.3, 13.3 |
| | After | 33.71, 33.04, 35.00 | 13.2, 8.9, 13.2 |

The shipped run counts no finished review, so only the longer one shows their cost, which is within the spread of the seeds. It had about 420 reviews, and none failed.

Of 300 random schedules with a flooder (seeds 10, 20, ... 3,000), all passed. 207 finished a review, 123 pulled a message through one, and 58 had one fail and wait for a repeat.

## Reviews that ended or began too late

- **A majority of voters is not enough.** With 8 colluders and 5 honest voters done and 11 slow, a tip had one vote too few and the review ended. It now fails if a
  key has a quarter of the votes of those that finished.
- **A minute is too late for P1.** Random schedule 1580, with 31% withholding, delivered a tip to 1 of 27 honest peers 53 s after its acceptance. That is no artifact of its
  size: at the fault bound 2.5% of the nodes have under 3 honest neighbors. Six in seven of them have 2, so a message that stays one holder short now starts a review within
  8 s. Starting every review sooner would have made all nodes list their logs four times as often in any flood; now that takes near misses. A single flooder causes them in a
  small network: in one of 10 peers, nodes reviewed every 21 s.

## What failed

- Stress scenarios with many waves of empty disks. A neighbor that catches up announces old tips as live ones, which probably heals the earlier waves. With failing runs taking
  the longest, I also twice mistook unfinished runs for a scenario that found nothing.
- A network of 12 peers with 5 relays, beyond the fault bound. One of two seeds that lost a tip still does: no unknown message got more than 2 votes, and 2 votes cannot tell a tip from junk.
