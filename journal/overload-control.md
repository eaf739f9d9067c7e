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

## Left open

Leaves and senders both obey the protocol voluntarily. A member that injects straight into gossip is not metered.
