# A review of the limits of anonymity

We reread the arguments that four limits cannot be removed. Nothing was run.

| Limit | Verdict |
|---|---|
| [A desk that runs only to send](bugs/uptime-names-sender.md) | **The proof holds.** It uses only P1 and that colluders see a desk run, so neither windows nor the deferral affect it |
| [A busy desk](bugs/busy-desk-is-named.md) | **The proof holds.** A constant guess needs no observation. The protocol decides only how soon colluders learn which desk is busy |
| Tips that their text links | **Unavoidable without a limit on their number.** Each rules out the desks that are offline, and a node cannot read which of its tips belong together |
| Under 1,000 desks, or under about 60% relays | **A choice, not a proof.** A blind guess exceeds 5% only below 20 honest desks that are online. Above that, longer trees or shorter channels might keep P4, at a cost that nobody has measured. Nodes warn |
| A seized relay opens 12 to 25 hours of recorded cells | **A trade-off.** Each new onion key needs a roster, so a shorter lifetime costs traffic. One honest relay adds one layer to a trace, and seizures beyond a fifth are outside the model |
| A relay's transport key never changes | **Removable,** by a new exchange of keys for datagrams. It needs an observer of honest links, which is outside the model |
| A tip's secret opens all recorded questions | **Inherent in the design.** The secret is the only state of its holder, and must open questions at any later time |
| The operator's key can fill the roster | **Inherent,** while one party admits the desks |
