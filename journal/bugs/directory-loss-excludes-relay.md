# A relay is excluded at 45% inbound UDP loss at the directory

**No promise is broken. Found by** an independent test, as a lead.

**Symptom.** One of 16 relays is sometimes excluded.

**Cause.** It is the directory node, which loses the cells that it should relay, and so fails probes like any other such relay.
In eight runs of 300 s it was excluded in one, for 121 s, and no other relay ever was.
The monitor's test fixture agreed: with 45% of the reports lost, and 20% to 90% of the directory's cells, 40,000 simulated seconds left no other relay out.

**Test.** `TestFaultIsNotMisattributed/MonitorLoses45PercentOfItsDatagrams`.
