# Partly open: a new Go client with an outdated URL gave its token to a forwarding listener

**Found.** By the author of [the earlier fix](bug-proof-names-no-address.md), by reading. After `api_address` had changed, another user
of the host could listen on the previous address and forward to the new one. A program that started with the previous URL sent it the token
and its tips.

**Cause.** The listener passes on the same bytes as `ssh -L` from another port, so the client cannot tell them apart.

**Fix.** The node can. It records each of its addresses in a file, and the client puts the address that it has dialed into the nonce,
which the proof covers. The node gives no proof for a previous address.

**Rejected.** Requiring the URL's address in the proof breaks tunnels. TLS under the token passes no HTTP proxy, and the listener could pose as one.

**Limits.** Earlier releases recorded no address, so the bug stays open for one that the node had left before the upgrade,
unless the client can [check the listener's owner](bug-stopped-tunnel-reveals-token.md), as on Linux.
The first test ends with that case, as an expected failure. A program must be rebuilt. The port of a tunnel that is down was
never the node's, and is [another bug](bug-stopped-tunnel-reveals-token.md).

**Test.** `TestNewClientWithAnOutdatedURLRevealsNoToken`, `TestOnlyPreviousAddressesAndPortsAreRefused`, and
`test/repro/clients/outdated_url_reveals_token.py`.

**Cost.** One more file beside `key_file`. A tunnel or proxy on a previous port needs its line deleted.
