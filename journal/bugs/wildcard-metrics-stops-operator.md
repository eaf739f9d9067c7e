# `--metrics-address 0.0.0.0:7412` stopped the service

**Found by** an independent test of the operator's tools.

**Symptom.** It exited with "address already in use".

**Cause.** Linux refuses a wildcard and a specific listener on one port.

**Fix.** A wildcard with that port replaces the loopback listener, and a failed listener's error names the metrics.

**Test.** `TestWildcardMetricsAddressMayHaveTheDefaultPort`.

**Cost.** None.
