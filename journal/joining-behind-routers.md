# Joining behind a router

**Problem.** A router forwarded its port 17400 to a desk's 7400. `--port` set both ports, `listen_address` needed the file that only a successful join
writes, and after that join the invitation counted as used. A port that led to another host was reported as a slow upload, after a minute of retries. And a desk whose
owner had not configured the router never relayed, although anonymity rests on the share of honest relays.

| Option for two ports | Result |
|---|---|
| Only a flag | Not enough, because the first join would still fail. `--listen-port` exists for ports that cannot be guessed |
| Listen on `--port` and 7400 at once | Rejected. Every join would hold the default port of another desk on its host |
| Repeat the request with 7400, after a failed test behind a router | Chosen. The service already accepts a repeat with the same keys |

Until its node has run, a desk can now also repeat the join with `--relay yes`. A port that sends almost nothing is named as another program's.
The first version never retried that case, which would have refused a host that pauses at the start of its test; silence now gets one more test.

| Library for port mapping | Result |
|---|---|
| Tailscale's `portmapper` | Not tried. It is built for one UDP port, and a relay needs the same port for TCP too |
| libp2p's `nat` | Not tried. It would make libp2p's module a dependency |
| `huin/goupnp`, `jackpal/go-nat-pmp` and `libp2p/go-netroute`, on which that one rests | Chosen. They lack PCP |

Mapping comes last, so a desk with a public address or a forwarded port sends no discovery traffic, and neither does a network on loopback. The node contacts only the
router that `join` has stored. That also spares it the routing table and the list of interfaces, which the systemd unit denies it.

**Open.** Only mock routers were tested. Homes often have changing addresses, and such a relay counts as offline until it joins again.
A second desk behind one router needs its own `--port`.

**Test.** `TestFirstJoinBehindARouter`.
