# Open: proofs of a majority deepen a congestion

**Situation.** [32,000 real nodes](../real-machines.md#32000-nodes) overloaded their hosts. When the checkpoints became late, a node's datagrams rose from 55 to 330 a second,
and its probes from 7 to 91. Over half of the desks then lost their majority, and the network delivered under 10 tips a second for 10 s. That repeated about every 30 s.

**Cause, from those counters and by reading.** A node whose newest checkpoint is 3 s old requests a proof, to rule out a partition. All nodes have the same checkpoint, so all do that at once.
The batches grow to 256 probes while replies are missing, each unanswered probe is repeated, and a reply after 1 s counts as none. So the proof cannot end while the queues are long, and it lengthens them.
The network recovers only because a node without a majority stops proving. The simulator showed none of this, because its hosts have no shared queue of packets.

**Test.** `TestRequestedProofAddsFewProbesToACongestedNetwork` is expected to fail. It shows the probes' growth, and not the collapse.

**Options, none of them built.** A late proof is safe: it only delays the node's knowledge that its log is complete.

- Keep the batches small while replies arrive after their timeout. A partition gives no replies, and a congestion gives late ones, which the prober now discards unseen.
- Count a late reply for the majority, though not for the clock.
- Let the round trips of the probes raise the busy share, so that refusals also follow queues that are outside the node.
