# The CPU metric showed which desk had sent a tip, and when

**Found.** By an independent test of the clients, on real processes with a roster of 1,000 members.

**Symptom.** Eight desks were scraped every 15 s, and one of them ran `send` in each interval. The largest rise of `process_cpu_seconds_total` named it in 16 of 16 and 12 of 12 intervals.

**Cause.** A client's requests cost the node CPU time, and `send` polls its receipt five times a second. [An earlier fix](outbox-writes-name-sender.md) had removed only the cost of the outbox's writes.
The test of the metrics skipped those of the process.

**Fix.** The node exports neither its CPU time nor its resident memory, which requests change too. In one further run of that test, the best remaining metric named 3 of 16 senders.

**Rejected.** Waiting in one request. In the same test, that still named 5 of 16 senders, against 2 by chance, and other clients poll as they like.

**Cost.** A dashboard loses both metrics. Monitoring of the whole computer still sees the work of the command.

**Test.** `TestMetricsDoNotMarkASender`, which now compares every metric.
