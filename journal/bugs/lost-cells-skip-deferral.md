# Partly open: a tip left just after an outage that had lost only its desk's cells

Found by an independent test of the core, on real processes among 1,000 members.

**Symptom.** Eight desks each stored a tip, and then lost their datagrams above 1,100 bytes for 15 to 140 s, as behind a tunnel with a small MTU. Each tip arrived 5 to 15 s after its desk's cells passed again.
The guess "the desk that has returned last" named 8 of 8 senders, in both runs.

**Cause.** Small probes were still answered, so the outbox saw no [outage](short-outage-names-sender.md), although first hops missed the desk's cover. The node warned `mtu_too_small`, but that diagnosis never reached the core.

**Fix.** The core gets that diagnosis, and counts it as an outage. It was made only every 30 s, so in a large network the node now also tests one random relay every 3 s, and starts the diagnosis if only the small datagram is answered.
Colluders cannot cause it, because one answer to a large datagram from any of 25 relays refutes it. In one run of the same test, all 8 tips were deferred and no sender was named.

Refusing submissions meanwhile, as for too long a delay, was rejected. A small network stores such tips today, and loses nothing by that.

**Tests.** `TestLossOfCellsBetweenTwoChecksIsReportedToTheCore`, and the outage "lost cells" in the outbox's tests of the deferral.

**Cost.** Two more probes every 3 s from 1,000 members on, one of them of full size. A tip that meets such an outage waits like any other deferred one.

**What remains.** By calculation, the diagnosis takes 4 to 8 s, and longer if the tested relay is silent. A shorter loss goes unnoticed, and so does a filter that tells cells from padded probes.
Relays give their parents no feedback, and a full-size probe in every round would be needed to see every loss. Expected failure: `TestLossOfCellsBetweenTwoPollsIsReportedToTheCore`.
