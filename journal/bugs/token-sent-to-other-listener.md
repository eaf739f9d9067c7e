# Any listener on the node's port got its token and tips

**Found.** By an independent test of the clients. While the node was down, `tail` and `send` gave a mock the token and a tip,
and `send` exited with 0.

**Cause.** Only the client was authenticated. The web inbox had the same mistake.

**Fix.** On each new connection, the client first sends a nonce, and the node answers with an HMAC under the token. The proof
includes how long the node has been listening, and the client refuses it on an older connection. Otherwise the impostor could
accept a connection, free the port and relay the proof of the node that then starts. The page first asked for such a
proof too, and now [encrypts its requests](kept-connection-gets-inbox-tip.md).

**Rejected.** A Unix socket, and TLS with a key derived from the token. The first does not pass `ssh -L`, the second no HTTP
proxy, and neither helps a browser.

**Limits.** curl makes no such check. A browser cannot check a page that it reloads from
the impostor. A local user can test guesses of a weak token offline; `join` draws a strong one.

**Tests.** `TestListenerWithoutAValidProofGetsNoRequest`, `TestInboxGivesAnotherListenerNothing`.

**Cost.** One round trip per connection. The commands cannot talk to a running node of an earlier release, and the Go client
needs `api_token` itself, not a session token.

**Later.** [Pinned TLS](../client-channel.md) replaced the proof and its tests.

The manual's curl examples still used plain HTTP, because the pin needed HKDF by hand. `treecast token tls-pin` now prints it, and the examples pin the key. `TestAPIDocumentation` runs them against another listener, which gets no request.
A client that chooses plain HTTP is beyond any fix: it sends its token before a server has said anything, and the node is not running.
