# Small packets, source addresses and diagnosis

## Problem

On several ordinary networks a desk could not work and did not say why. Each case was rebuilt with the first release's
binary in network namespaces (`test/network_linux_test.go`):

| Network | The first release |
|---|---|
| A bridge that drops packets over 1,280 bytes without ICMP | Even `join` timed out, in its TLS handshake |
| The operator's address is the host's second | A desk's stateful firewall dropped 485 datagrams in 20 s, from the primary address |
| IPv6 with temporary addresses | `join` registered a temporary one |
| A join address with A and AAAA records, and IPv4 relays | The desk called by IPv6, and could not relay |
| Blocked TCP or UDP, a second copy, another wire version | `catching_up`, `clock_unsynchronized` or nothing |

## Packet size

| Option | Result |
|---|---|
| Discover the MTU per path | Not built. A node sends each cell to another relay, so it has no history of the path |
| Discover it per host | Not built. Sender and receiver would both have to be wide, which needs a roster flag and two layouts |
| 1,280 bytes for all | Chosen |

The guess was that smaller datagrams cost bytes. They save some, because the parity fragment shrinks by more than the
headers grow. The real sealer and opener with 200,000 cells of 4,800 bytes, one parity fragment and repair
(`go test ./internal/host/datagram -run '^$' -bench LossRecovery/parity=1/repair=true -benchtime 200000x`):

| Largest datagram | Datagrams | Bytes per cell byte, with IPv4 headers | Missing after 150 ms at 0.5, 2 and 5% loss | µs to seal, to open |
|---|---|---|---|---|
| 1,452 | 5 | 1.315 | 0.022, 0.30, 1.8% | 7.0 to 7.5, 6.5 to 6.7 |
| 1,232 | 6 | 1.278 | 0.030, 0.43, 2.6% | 7.5 to 7.9, 7.7 to 7.8 |

The times are from a loaded machine. Computed for a whole tree of shape 2,1,1,1,1,1,1,1,1,2, the bytes fall from 144,810 to
141,348 and the datagrams rise from 110 to 128. Nine data fragments would save another 3%, but one parity fragment would then fail
three times as often. One tag per packet would save 1.3%, and let anyone spoil a packet with one forged fragment.

TCP announces a segment size of 1,220. The kernel's own probing is a system-wide setting and starts only after timeouts.
Headers take 4.3% of a full IPv4 segment instead of 3.6%.

## Source addresses

| Option | Fault |
|---|---|
| Bind the roster address | It fails behind a NAT that maps to a second private address, and for an address that arrives after the start. It remains the way outside Linux |
| Send everything from the address of the last authenticated datagram | One member could call the other address, and so make the relay unreachable for all behind firewalls |
| Answer each member from the address that it called, and otherwise send from the roster address | Chosen |

TCP dials keep the system's source, because a load balancer's address often takes no outbound connections.

A prompt before relaying would have broken scripts and pasted invitations. An address is published only once the node runs,
so `join` says so and can be repeated with `--relay no` until then. A second `join` for a new key used to turn a desk that
had declined into a relay, and its running node published that within a second. It now keeps the role.

## Diagnosis

Passive counters were not enough. A node without network time dials nobody, and one that does not relay gets no datagram from
an older relay, so it cannot tell another version from blocked UDP. Hence the active check, outside the core. One costs 858 bytes
out, 884 in and 0.8 ms for both ends on loopback. With the padded probes that is about 4 kbit/s each way for a relay, computed.

| Way to find a second copy | Fault |
|---|---|
| Relays report two addresses for one member | A NAT that rebinds looks the same, and colluders can invent it |
| Relays pass on the other copy's signed certificate | A liar replays one from before a restart |
| Sealed notes that quote each other | Chosen |

Three mistakes on the way:

- The first notes quoted whichever note they replaced. The copy of a relay gets no datagrams and checks five times as often, so
  it replaced its own note and erased the proof. Only the test with real processes showed it.
- The rate of checks first followed `IsReady`. That is also false while a restarted desk checks its channels, so five relays
  would have learned that it has some.
- A check over TCP missed a path that passes TCP and small datagrams, on which tips again stayed pending. That needed the padded probe.

## Versions

A roster without extension fields keeps the first release's bytes, and a legacy value is never encoded. So each roster has one
encoding, and no stored roster needs a migration. The roster's fuzz target had signed the wrong digest, and had never reached
the checks behind the signature.
