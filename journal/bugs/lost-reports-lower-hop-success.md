# Lost reports counted as failed hops

**Found by** an independent test with 45% inbound UDP loss at the directory.

**Symptom.** The hop success fell to 0.76, so every sender used bursts of 3, each tree of which adds exposure. Up to 2 of 16 relays were excluded too.

**Cause.** A hop counted as failed if neither the relay nor its child confirmed the probe, even if both reports were lost. That is 20% of the hops.
Lost reports alone exclude nobody in our test; that run also had a relay with a saturated uplink.

**Fix.** A hop without either report is not counted.

**Test.** `TestLostReportsLowerNoHopSuccessAndExcludeNobody`. The run on real processes was not repeated.

**Cost.** A hop between two relays that both send no report is not counted either. With a fifth silent, the estimate is 0.83 instead of 0.80, by calculation.
