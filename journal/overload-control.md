# Surviving a flash crowd without slowing a normal day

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

## Left open

Leaves and senders both obey the protocol voluntarily. A member that injects straight into gossip is not metered.
