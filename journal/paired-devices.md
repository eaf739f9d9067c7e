# Paired devices and counts per person

## The problem

In a study of d30afc45, a phone could not reach a desk at all, and another computer only through SSH with the full-access token. One journalist's
`watch seen` took a colleague's count from 3,928 to 3. A part-time station missed two thirds of the tips of an absence, and a desk that runs only to
send is named in 20 to 75% of the cases.

## Decisions

These were made by argument, and only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a device? | A named token with a flag. It inherits scopes, its own outbox, revocation and the end of its streams. | A session: it expires, and any reader can displace the others by opening 256. |
| Which credentials does the listener take? | Only devices' tokens. | All tokens: turning it on would expose existing ones, and an `api_token` that a user chose, to guessing. |
| How does the page authenticate? | A bearer token within TLS. | Cookies: all ports of a host share them. Envelopes: they protect a page from a file, but a served page trusts its server anyway. |
| Which certificate? | An authority that signs one certificate, and whose key is then dropped. | A self-signed one: Android installs only authorities, and Chromium runs no service worker past a warning. A stored authority: a seized desk could forge any site for the newsroom's phones. |
| How do commands verify the desk? | The link has the key that named tokens already pin, and ALPN selects it. | The certificate's fingerprint: every station would have to pair again when it changes. |
| Notifications on a locked phone? | None; `forward` to ntfy does that. | Web Push: the browser's vendor would see the time of each match. |
| What if the connections are full? | Replace the oldest unprotected one of the address with the most. | Refuse: 256 idle sockets would lock out every phone. |
| Which status for a limit? | 503. | 429: a client that repeats a submission reads it as "not stored", although the first request may have stored the tip. |
| Where are seen positions? | A new file `readers`, so `watches` keeps its format. | Beside the tokens: a restore of `data_dir` would leave positions from another log. |

A person without a stored position has that of the watch, which is the `api_token`'s. So before that one moves, the node copies it for every such person.
Otherwise the desk's own inbox would still reset the counts of everyone who had not read yet.

## A flood

One node of a devnet of 5 had the listener, on two loaded cores. For 15 s each, loopback addresses made 350 to 490 connections a second, and sent 15 kB of an unfinished
header on each. Meanwhile a device at another address asked for the status 50 times, always on a new connection. Each row is one run.

| Flooding addresses | Peak resident memory, MiB | Peak descriptors | CPU, % of a core | The device's successes |
|---|---|---|---|---|
| 0 | 47 | 28 | 1.5 | 50 |
| 1 | 57 | 225 | 7.3 | 50 |
| 4 | 62 | 284 | 10.5 | 49 |
| 16 | 62 | 283 | 10.2 | 18 |

One total rate of handshakes protected the relay, at the devices' expense. Each device now has a rate of its own at the address of its last request. That alone
would not help a new pairing, a phone that has moved or any device after a restart, so 20 of the 50 handshakes a second are also reserved for addresses that rarely connect.
In simulated time, with 20 attempts a second from each flooding address, a new address got 10 of 10 handshakes beside 16 and 128 of them, and a known device beside
1,024 (`TestFloodOfHandshakesLocksOutNoDevice`). With a burst of 100 instead of 200, 128 synchronized addresses left it 8. The flood on real sockets was not repeated.

## Not done

Requests are not padded, and devices send no cover, so the local network can time a submission. Chromium runs the service worker once the generated authority is in its store. Other browsers, real phones and real
reverse proxies have not been tried, and the memory that 128 paired requests can take has not been measured.

## A newsroom from end to end

`TestNewsroomWorksFromTheStream` pairs a phone and a laptop, which follow different beats amid spam and copies. One is notified, asks the sender and gets the answer
after its desk's restart, and a chat webhook gets the tip and its retraction. With `-long`, 13 nodes send the load. All 16 nodes and both browsers shared two cores of an
overloaded host, and every run passed, but none reached 200 tips/s: they had 174, 189 and 191 of 208 offered, and 168 and 187 of 234. Writing it found [one bug](bugs/copy-hides-notification.md).
