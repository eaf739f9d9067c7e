# Copies of token replies filled the issuer's uplink, which deferred its tips for hours

Found by the random schedule 93000865, in which 15 peers with uplinks of 3 Mbit/s get a burst that makes tokens necessary.

**Symptom.** 33 tips of the issuer's desk were still pending after 20 minutes. That desk had lost all its links for 24 s, which counts as an outage and [defers](short-outage-names-sender.md) its tips.

**Cause.** The issuer limits its signatures to a quarter of its uplink, but answered each repeat of a request for free. A wallet first repeats after about 100 ms, which is less than a round trip through a full queue.
So each batch was sent nearly three times. Those datagrams took all that the cells left, kept the queue full, and starved the links.

**Fix.** The issuer sends a reply again only after 500 ms. That also bounds what one member can draw by repeating a request.

| Seeds 1912324551 to 1912324555 | Before | After |
|---|---|---|
| Runs with tips still pending at the end | 5, with 20 to 62 tips | 0 |
| Runs with a tip that had spread, and was answered over 30 s later | 4 | 5 |
| p99 from submission to acceptance, without those tips | 70 to 110 s | 91 to 95 s |

**Wrong guess.** That the deferral mistook saturation for an outage. The desk's neighbors had seen it vanish, so the deferral was right.

**Test.** `TestRequestsThatCrossTheirReplyGetNoFurtherCopy`, in which 22 batches took 66 replies before.

**Cost.** A lost reply is replaced after about 700 ms instead of 100 ms. [The chain still stalls](saturated-uplinks-stall-the-chain.md) in that schedule.
