# Surviving a flash crowd without slowing a normal day

[One admission rate](admission-rate.md) has replaced the senders' side of this design.

## Problem

When a story breaks, 35,000 desks submit in one round, which is 70 s of the network's capacity. Cover hides that from
everyone until the trees reach their leaves, 3.65 s later.

The starting design metered the replacement of cover with a probability that rises gradually. That cannot work alone. To
be safe without feedback the probability must be at most capacity / trees = 1%, so on a normal day a tip would wait 100
rounds. If it reaches 1 within the feedback lag, the flash passes unmetered.

## Choice

Two stages. A leaf's batch is a uniform sample of the round's trees, so a leaf sees the flash with no lag: about 1 cell in
100 is real at peak, and 70 in a flash. Leaves shed by a rank that follows from the message ID, so that the leaves of one
tree agree. A shed attempt is only a failed attempt. A few seconds later every node sees the high rate, and the senders
take over with the admission probability.

## What failed

The first version let leaves release twice the capacity, and dropped the probability to its floor when the rate passed
1.5 times the capacity or the node was 4 s behind its neighbors. At 50,000 peers a second wave of retries followed the
first, and the simulation passed 55 GiB. A trace of the mean node at smaller sizes showed why:

| Uplinks | Saturated rate | Lag behind neighbors, median | Lowest mean probability |
|---|---|---|---|
| 20 to 50 Mbit/s, 10,000 peers | 750 to 880/s, just at the trigger | under 4 s at 99% of nodes | 0.06, the floor |
| 20 Mbit/s, 6,000 peers | 500/s, never at the trigger | 1.6 to 3.7 s, against 0.2 to 0.8 s unloaded | 0.31, and only by chance |

I had assumed that a saturated network would show as a growing lag. It does not: thousands of messages spread slowly in
parallel, and a neighbor announces only what it already has. The observed rate saturates too, so neither signal says how
large demand is. The trigger is now a lag of 2 s at over half the capacity, and leaves release one capacity.

That was not enough. Once the first wave had drained, the rate was low because nothing started at the floor had arrived
yet, and the probability tripled on no evidence: 3% of 32,000 waiting broadcasts a second is twice the capacity again. It
now stays at the floor for one feedback lag. The stream window went from 2,048 to 1,024, which halves a backlog's memory.

That still left a second wave at 50,000 peers, which saturated the uplinks from 21 s until I stopped the run at 33 s. The
better the leaves shed, the shorter the first wave, and many nodes then reached neither trigger and retried at full
probability. But shedding has a signature that does not saturate: all released IDs have a low priority. A node that sees 9
in 10 of a second's broadcasts in the better half of one priority now drops to the floor. With that, the run has no second
wave, and takes 5 minutes of wall time, where the previous one had passed 8.

The same finding limits what "not backlogged" means for acceptance. The real protection is that five neighbors hold the
message, plus the leaves' bound on the backlog.

## The dip at the onset of a lasting overload

At five times the capacity, real machines delivered 22 to 54% of it for 15 s after the first wave. The figures here are from the
simulator: 1,000 peers with ten layers, 20% dropping, 25/s for 12 s and then 250/s against a capacity of 50/s. A callback at the
barriers read the mean growth of the honest logs, whose chance variation is 6% in a step of 5 s.

| Version | Lowest step after the first wave, % of capacity |
|---|---|
| Before, with channels and steps of 3 s | 13, and under 40 for 15 s |
| No floor at 1.5 times the capacity; a correction only as far as all probabilities in the feedback lag agree; bursts gated only by what the probability has lost since admission | 78 |
| Lowering only to 115% | 81; 49 with a seed at which the leaves' signature caused the floor |
| The floor only when leaves release an eighth | Not measured here: a flash crowd then retried in repeated waves of 170% |
| Submissions bridged for 7 s at the floor | 77 and 65: the dip only moved |
| Submissions keep their own multiple of the floor, and older probabilities count for retries | 91 and 78 |
| The same with rate-limit tokens, whose strict mode refused every tree in flight | 48 and 2 |
| A grace period of 10 s before the first strict mode is enforced | 92 |
| All together, at commit ccfea04 | 81 and 75, the latter once and 55 s after the onset |

The price is a longer first wave: over 130% for 25 s instead of 10 s. The grace period doubled the ingress of a 45 s flood by one
member at 150 peers, from 9.4 to 18.8 bytes per payload byte, and made no accepted broadcast late.

With 150 peers whose uplinks carry twice the capacity, the rate used to fall to 40% three times in a minute. It now falls to 44
and 74% for two steps of 3 s, after the backlog: the floor holds until the uplinks have drained, and feedback takes 7 s.
Admitting more meanwhile would prolong the backlog, during which nothing is accepted. A flash crowd of 50 s of capacity at 200
peers had one wave and then 73 to 120%. The flash at 50,000 peers was not run again.

## A lasting overload

Real machines still showed steps of 66 and 68%. The runs below are from the simulator, with five times the capacity and 20% dropping, in
steps of 5 s as above. *Saturated* runs have 150 peers, a capacity of 100/s and two long layers. They were built without leaf shedding
and with a floor of 1.4%, as at 50,000 peers, where leaves cannot see a fivefold load. The later ones also had 16 times the stock of tokens,
because each of so few desks stands for many.

**Noise.** A step holds 3 or 4 rounds of 1.4 s, so 43% of the steps have about 84% of the mean. At 50/s, Poisson noise adds a standard deviation of
6 points, and at 500/s of 2. The controller's mean of 105% therefore gave lowest steps of 80 to 83% with no fault at all. It now aims at 110 to 120%.

**Saturated uplinks** were much worse than the earlier figures suggested: the probability alternated between its floor and too high a value.

| Version | Lowest step, % of capacity, with uplinks that carry 1.2 and 1.6 times that |
|---|---|
| Before: the floor until the backlog has drained | 21; at three times the capacity, 17 |
| Demand from the lag, and a congestion window on what is in flight | 30 and 67. The lag is the age of the oldest message, so the window closed just as the backlog ended |
| One pause, and then a paced rate | 64 and 81. Nodes 10 s behind were catching up, and refused everything |
| Those stay ready | 73 and 95, but with a backlog of 55 s at the first |
| The lag counted 1.3 times, which matches the queueing on all hops | 69 and 81: the pause was too long |
| 1.15 times, and a longer grace period | 56 and 95. The switch to tokens repeated the whole first wave, and its slowed bursts blocked each desk's new broadcasts |
| Later broadcasts pass slowed ones, and what came back in the grace period needs no token | 115 and 104 |
| Demand forgets with a time constant of 25 s, so that the backlog ends although demand has grown | 97 and 100 |

I first took the dips after the pause for errors of the estimate, and tuned its constant twice. Printing admissions beside deliveries showed that
broadcasts were admitted and then not sent.

| At commit aa93782 or just before; the last two rows at e75174f | Lowest step | Other figures |
|---|---|---|
| 1,000 peers, ten layers, 50/s, 180 s, three seeds | 94, 94, 96 | p99 from submission 19 to 20 s, before 38 s. Tokens ended after 25 s, before after 55 to 60 s |
| Saturated, 180 s: 1.6 times with two seeds, 1.2 times | 97, 87, 89 | Accepted broadcasts reached 99% within 3.2 s |
| Saturated, 1,000 peers, the usual stock, 80 s | 98 | Within 3.9 s |
| 200 peers at 500/s with 24 to 54 Mbit/s, 70 s | 108; before, 50 in steps of 3 s | Within 11.5 s, before 1.7 s |
| 1,000 peers that start without tokens, 90 s, two seeds | 97, 95 | Nothing pending at the end |
| 48 real processes, 50/s, 180 s | 92 | Mean PSS 21.6 to 22.9 MiB from 25 s on |

The price is a longer backlog: 20 to 45 s without acceptance instead of 15 to 20, and a first wave of 200 to 260% for 25 s where the uplinks carry it.

**The grace period.** Enforcing strict mode while the first wave is still queued slows it to the pace of corroboration. At 500/s the lowest
step was 87, 108 and 120 with 10, 15 and 20 s, in builds that differed a little otherwise. A flood gains as much: `flooding-member.toml` had 168 busy answers, a p99 of 27.6 s and an ingress of 28
with 15 s, against 126, 25.8 s and 18 at an earlier commit with 10 s. No accepted broadcast was late.

**Token supply.** With empty stocks the issuer signed two thirds of its rate, in waves of 20 s, because all members repeated their requests in step. Delivery
fell to 74%. The repeats now have jitter. In the same run, the broadcasts that had waited for a token left together when strict mode ended, restarted it
with no grace period, and were refused: 360 were still pending 100 s later. An overload is therefore not remembered as a flood. The evidence for
that is the delivered rate. Announcements would let a member that pauses its flood earn a grace period each time.

**400 broadcasts/s.** A threshold of exactly 400/s is crossed by chance sooner or later. At 450/s, strict mode was still being renewed 55 s after it had begun,
because a round's releases arrive together and exceeded the tolerance of 0.5 s. The largest excess at 400/s is about 540 messages, and one round tolerates 630. After 8 s at 800/s,
300 peers at 400/s needed tokens for 45 s and then none for 130 s, and 140 of 78,545 submissions were busy, all in the first 25 s.

**A flash crowd** of 70 s of capacity was delivered within 97 s at 2,000 peers and 20/s, and within 105 s at 4,000 peers and 40/s, with a median of 47 and 49 s.
Before, the smaller one never drained: 268 of 1,418 after 200 s. A wave released fewer than the 64 broadcasts that the leaves' signature needed, so
all retried together for ever. A stronger selection now needs fewer broadcasts, where the capacity is low.

## Left open

Leaves and senders both obey the protocol voluntarily. A member that injects straight into gossip is not metered.
