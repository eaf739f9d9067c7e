# A tip that was pending during a short outage left just after its desk returned

Found while measuring [renewal](withheld-tip-fails-before-expiry.md). An independent test of anonymity found that a full disk counted as no outage at all.

**Symptom.** Colluders that always guess the desk that has just returned named 34 and 37% of the retried tips in two simulations of 1,000 peers, in which 9% of the senders crashed.
The lab had reported 0.3%, because no estimator tried that guess and such tips did not count as retried. With `returned_desk`, `crashing-senders.toml` and seed 44001 named 42.2% (32.1 to 52.9) of 83 retried tips.
The [results](../window-results.md#crashing-senders) have the figures with the fix, and `TestTipsOfCrashingSendersKeepP4` checks a short form, which named 5.4% (7.6) without it.

**Cause.** A tip was deferred only if its hour had passed. Otherwise it left seconds after the restart.

**Failed attempts.** Deferring every pending tip once [lost tips](deferred-tip-expires-unsent.md), until a tip that has never left could always be renewed.
The [hold](../../docs/protocol.md#the-hold) in proportion to the outage bounds how often an accusation is right. It does not lower the share of the waiting tips for which the constant guess is right, which was 92% after a minute by calculation.

**Fix.** Every anonymous tip that is pending during an outage is [deferred](../../docs/protocol.md#the-deferral) uniformly within the time in which 72 desks return, and then travels in windows.

- One predicate, `Conditions.isAvailable`, defines an outage for the deferral, the hold and a channel's account. It includes a failing disk, and 3 s without a reply to any probe, because a node lacks a majority only much later.
- Network time counts too, because the monotonic clock of a suspended computer can stop.
- A deferral refuses no tip, and reserves no token. Deferred tips do not count toward the queue, and a successor waits for as long as its predecessor does.
- A signed question has its own draw. Its recipient could otherwise name the sender of the tips that left with it.
- The rate of returns is assumed and not measured, because colluders can fake returns.

**The hold survives restarts.** Every desk stores the interval within which holds end. An outage suspends and extends it, and only uptime consumes it.
Storing the drawn hold would have dated the tips' departure, and storing the outage's start would have held a desk that restarts often for ever. The outage is dated by the stored head, because `current_until` is set only at a sender.

**Tests.** `deferral_test.go`, `hold_test.go` and `TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterAShortOutage` of the outbox. The simulator permits a deferral only for a tip that has met an outage, and awaits those of 50,000 members.

The kept schedule `withheld-tip-164` now simulates 3.6 hours of deferral among 42 peers, which took 9 to 11 minutes on a loaded machine. It needs `-long`, and CI runs it among 10 peers.

**Cost.** By calculation, such a tip waits 4.3 minutes on average among 50,000 desks, and 3.6 hours among 1,000. That includes a retraction whose tip is published, because it would name that tip's sender. Small networks defer nothing. Colluders that can keep a desk unready for 3 s can delay its pending tips as long.

**What remains.** A desk that [loses only its cells](lost-cells-skip-deferral.md) for a few seconds does not notice that outage.
A tip that is not renewed hides only among the returns from outages of under about 2 hours, because its hour excludes the others. If outages last 8 hours on average, that is about 6 of the 72, by calculation.
That breaks no promise if outages are independent of sending. The tips that wait through short outages are then as small a share as those returns, so the two kinds together are named about 2 times in 72.
`deferred-tips.toml` has only short outages, and names 1.8%.
The draw is not stored, because it would date the tip's departure, so a desk that runs for a tenth of the interval sends in one of ten runs.

**Upgrades and mass restarts.** They defer the tips that have not spread yet, which are those of a desk's last seconds. Exempting a restart of all nodes was rejected: a corrupt directory or a cut can make a desk's own outage look like one.
