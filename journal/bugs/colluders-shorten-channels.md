# Colluders can end channels early (open)

A channel pays for each relay that the bitmap leaves out, unless an [audit](../../docs/monitor.md#audits) shows that it colludes. An offline colluder looks like an offline honest relay, whose absence does expose the sender.
So a sender that kept its channel's length in the first case would break P4 in the second.

Expected failure: `TestOfflineColludersDoNotShortenAChannel`, in which a channel among 1,000 desks ends after 5 tips instead of 15.
