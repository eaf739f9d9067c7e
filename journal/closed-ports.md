# Relays that lose their port forwarding

**Problem.** Five of nine relays were behind NAT, and their routers lost the forwarding. A restarted desk reached 44% of the relays and could not send, while
those relays had no warning and the operator saw 0% faults. A relay sends to every other relay of a small network, and to the directory of any network, so its NAT
keeps passing exactly the peers that measure it.

| Option | Result |
|---|---|
| Warn when a relay has no inbound link | Rejected. Established connections outlive the rule: the five kept 7 or 8 inbound links |
| The relay dials its own roster address | Rejected. Many routers do not reflect such a connection |
| The join service repeats the relay test | Rejected. 50,000 relays would call one host, and learn nothing while it is down |
| Test only TCP | Rejected. Cells are datagrams, and routers have a rule per protocol |
| Another relay connects and probes from new ports | Chosen. Replies go to the tester's roster address, so the tested relay needs no new code, and the directory also finds relays of earlier releases |

The directory runs the same test on a sample of its own, so the operator's figure rests on no member's claim. A relay asks one tester every 30 s, which costs
it about four TLS handshakes in that time, two of them as a tester. A lying tester can end one round early, and so delay the warning by 30 s. Raising one takes
most of 25. No test depends on the outbox.

**Result.** 90 s after the loss, all five warned `port_closed`, and the operator had `relay_ports_closed`, `fault_bound_near` and 49% faults. The control had none of them, and 0%.

**The bitmap.** Such a relay now says so in its heartbeats, and the monitor excludes it. A liar can exclude only itself. These relays still forward between relays, so only a first hop from a desk that is no relay fails. With five of nine,
leaving all out would exceed the fault bound, and the desk would still lack a majority.

**Tests.** `TestLostPortForwardingIsReported`, `TestPortWarningFollowsThePortDespiteLiars`, `TestSurveyDoesNotCountOfflineRelays`.

**Why that desk cannot send.** Five of nine relays that it cannot reach are beyond `fault_bound`. It sees exactly what it would see on the small side of a partition, where it must not take a majority for proven.
The four could pass on the answers of the five, but the desk's trees and links would still lack most relays. Restoring the forwarding ends the state, and no tip is lost meanwhile, because the desk answers busy.
