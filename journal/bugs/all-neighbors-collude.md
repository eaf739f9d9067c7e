# Eight colluding neighbors could fake the spread of a tip

The design accepted this. It needs 8 bad outbound neighbors (2·10⁻⁴ at the fault bound), no honest inbound neighbor and no honest leaf.

**Cause.** Acknowledgements cannot be verified, and later links announced nothing before `SpreadEnd`, so the accepted tip was lost.

**First fix: the loss.** A [comparison](tcp-partition-loses-tips.md) ends by offering the peer what its listing left out, whoever sent it. The tip then spread at the first honest
link, which rotation brings only within minutes (`TestMessageThatAllNeighborsFalselyAcknowledgedSpreadsAtTheNextLink`).

**Rejected on paper.** A second sample before each acceptance would show its members who is sending.

**Fix: the 30 s.** Each member keeps one more link, and replaces it every 5 s, whatever it sends. Each new link announces the last 30 s.
The acceptance is as early as before, but a late tip now needs 14 bad relays: 4·10⁻⁷ by calculation, which is below the error of the proof of a majority. No sample can make that 0.
At first only members that do not relay had that link. An independent review showed that a restarted relay often has no inbound link either.

**Test.** `TestMessageThatEightColludingNeighborsAcknowledgedSpreadsInTime`. It replaces an expected failure that discarded the sender's own announcements on every link, which colluders cannot do.

**Cost.** In one simulated run of each build, with 200 peers of which half do not relay, ingress rose from 1.38 to 1.39 bytes per payload byte at 200 tips/s, and by 0.6% in an idle network.
During a flood, a relay in strict mode refuses such a tip unless it has a token.
