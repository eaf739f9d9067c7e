# The channel between a client and its node

**Problem.** A [proof](bugs/token-sent-to-other-listener.md) showed that the node was behind a connection, but hid nothing from a listener that forwarded it. Three patches tried to tell such a listener from
a tunnel: a [proved address](bugs/proof-names-no-address.md), a [file of earlier addresses](bugs/outdated-url-reveals-token.md) and a [check of the socket's owner](bugs/stopped-tunnel-reveals-token.md).
Two cases stayed open, and the last patch refused a node in a user namespace, whose user ID differs inside and outside.

| Option | Result |
|---|---|
| A Unix socket | Not built. A container needs a further mount and matching user IDs, existing tunnels and `client.New(URL, TOKEN)` name a port, and a path has at most about 100 bytes |
| TLS with a stored key, pinned in the configuration | Not built. Programs have only the URL and the token, and a copied configuration lacks the pin |
| TLS on a second port | Not built. Every tunnel and configuration would change |
| TLS on the same port, with a key derived from the token | Chosen. The first byte of a connection selects TLS or plain HTTP, so nothing is configured |

We had rejected the last option once, because it passes no HTTP proxy. That was the wrong weight: a proxy that can read the requests is exactly the listener to exclude.

**What went.** The proof, the three patches and their files. The envelopes stay, because a page cannot pin a key. Without them, [a kept connection](bugs/kept-connection-gets-inbox-tip.md) would get tips again.

**Tests.** `TestForwardingListenerReadsNeitherTokenNorTip`, `TestListenerWithoutTheTokenGetsNoRequest`, `TestCommandsReachANodeInAUserNamespace`.

**Cost.** Go programs must be rebuilt, and need a TCP tunnel or an `https` URL in place of an HTTP proxy. The public key lets a local user test guesses of a weak token offline, as the proof did.
Following 50,000 messages of 4 KiB took 1.6, 1.9 and 1.0 s, against 1.2, 1.5 and 2.0 s without TLS, in alternating runs of `BenchmarkReading`. The machine was too busy for those to show a difference.
