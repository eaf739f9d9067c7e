# Deferring a tip after an outage of its link

**Problem.** A desk among 1,000 members sent a tip as its host began to upload 4 MB through a 2 Mbit/s link that queues 1.5 s. The node lost its majority for about 20 s, and
[deferred](bugs/short-outage-names-sender.md) the tip by up to 7.2 hours. A download, a roaming laptop or a router's restart does the same.

## What colluders see

Their first hops get the desk's root cells late or never, so they know the outage's start and end to within a round. A full queue shows as much as a cut, so **exempting a late but continuous link is wrong**. Neither is a longer probe
timeout a fix, because the cells miss their slot all the same.

They do not see that a tip has waited, unless it has a passed hour or they hold an earlier attempt. The first keeps the full deferral. [No deferral helps](bugs/outage-shows-in-attempts.md) with the second.
So their best rule is to guess, for every tip, a desk that has just recovered.

## The derivation

Let N desks each have outages at a rate r, which keep back the tips of a time T. Those tips leave uniformly within J.

- They are the share rT of all tips, and NrJ desks have recovered within J. The guess is thus right for at most rT / NrJ = **T / NJ of all tips, whatever r is**. Rare outages meet few tips, and frequent ones hide each other.
- With J = T / 2, that is 2 / N, and the desk is at most three times as likely as another. This factor is a choice: P4 permits far more.
- P4 also covers the retried tips alone. An outage adds only those of the 6 s before the node notices it, because later ones are refused or wait without an attempt. Beside the skipped share s, the guess stays
  within 2.5% of them, which is half of P4's limit, if J ≥ 39 × 6 s / sN. That is 29 s among 250 desks, 22 s among 1,000 and 10 s among 50,000.
- Evidence adds up over a channel or a conversation. J = 7 T keeps it within the 0.19 bits that one of their tips may reveal by its desk's uptime. It is not charged.

T is the outage plus those 6 s.

This needs outages that do not depend on the outbox. A stop, a suspension or a stalled disk can follow from sending, and `deferred-tips.toml` crashes every sender. Those keep the time in which 72 desks return, also if the link is down afterward.
Someone who always disconnects after sending is not protected, but the start of each outage names that desk anyway.

## Results

The upload's script sends five tips, and allows 60 s for each. With J = T, it passed twice and failed once: the tips that met the outage took 36 to 53 s, and one took over 60 s. That is why J is T / 2.
It then passed three times out of three. Nine of the 15 tips met the outage and took 36 to 51 s, and the others 12 s.

In `scenarios/anonymity/link-outages.toml`, 4 of 1,000 desks at a time are cut off for 12 s. The shares are percentages, with the upper end of their 95% interval.

| Run | All tips | Retried tips | Tips that waited through an outage |
|---|---|---|---|
| A bound of 5%, 90 s, seed 620001 | 0.2 (0.4) | 1.2 (6.7) of 81 | 1 of 8 |
| A bound of 5%, 240 s, seed 620002 | 0.2 (0.2) | 2.5 (5.4) of 236 | 5 of 12 |
| **A bound of 2.5%**, 310 s at twice the rate, seed 620003 | 0.2 (0.2) | 2.0 (3.4) of 614 | 9 of 25 |

The first two samples decided nothing, so we halved the bound and enlarged the sample.

**The last column is the price.** The deferral of hours kept it near 2%. It is high because only a few desks have just recovered, and would be 100% with one. Colluders cannot tell those tips from the others: they guessed 39,705 times
to get these 9, and none of their 1,093 confident guesses was right. Someone who learns otherwise that a tip was sent during an outage gains more, and the outage's start has then named the desk already.

With [24 skipping desks per round](causes-of-retries.md#late-root-cells), the bound on retried tips is 1%, which gives J ≥ 17 s at every size.

## Wrong guesses

The first rule counted every waiting tip as retried, which gives J = 1.8 T among 1,000 desks. But a tip that is refused and submitted again after the return has only the hold, and counts as a first attempt. A queued one is better hidden than that.

The factor of 7 first applied to single tips that their times [link](series-budget.md) too. In a silent network that is every tip of a desk from its third on, and the fourth waited for over a minute.
Their budget is not charged either, and the hold already lets a backlog make its desk 15 times as likely.
