# A restart of the service cleared the fault alarm for minutes

**Found by** an independent test of the operator's tools.

**Symptom.** With 33% of the relays down, the status said 13% after 30 s.

**Cause.** The moving average started at 0.

**Fix.** From its 10th sample to its 60th, it is the plain mean.

**Test.** `TestFaultShareIsCompleteSoonAfterAStart`.

**Cost.** The share is still too low for the first 25 s, and then noisier. In four starts with all of 6 relays running it reached at most
1.2%, and in two with one down, 18.5%.
