# Open: colluders can end channels early

A channel pays for each relay that the bitmap leaves out, unless an [audit](../../docs/monitor.md#audits) shows that it colludes. An offline colluder looks like an offline honest relay, whose absence does expose the sender.
So a sender that kept its channel's length in the first case would break P4 in the second.

Expected failure: `TestOfflineColludersDoNotShortenAChannel`, in which a channel among 1,000 desks ends after about half of its tips.

**Proof.** Take two networks in which the same 30% of the relays are silent. In one, the fifth that colludes is among them. In the other, all of them are honest, as at night or after the loss of some hosts.
The colluders of the second only watch, so they look like the honest relays of the first. Every node therefore acts alike in both, and the second permits only the short channel.
P4 assumes a tenth offline, so a node could take the excess for colluders. It would then expose senders whenever more honest desks are off, and a short channel loses no tip.
