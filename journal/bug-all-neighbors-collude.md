# Open: eight colluding neighbors can fake the spread of a tip

The design accepted this. It needs 8 bad outbound neighbors (2·10⁻⁴ at the fault bound), no honest inbound neighbor and no honest leaf.

**Cause.** Acknowledgements cannot be verified, and later links announced nothing before `SpreadEnd`, so the accepted tip was lost.

**Fixed: the loss.** A [comparison](bug-tcp-partition-loses-tips.md) now ends by offering the peer what its listing left out, whoever sent it. The tip spreads at the first honest
link, which rotation brings within minutes, or 16 minutes after a flood. `TestMessageThatAllNeighborsFalselyAcknowledgedSpreadsAtTheNextLink` shows that.

**Open: the 30 s.** A second sample before each acceptance would show its members who is sending, unless every node drew one every few seconds, which was not built.
`TestEightColludingNeighborsAreNoEvidenceOfSpread` is expected to fail.
