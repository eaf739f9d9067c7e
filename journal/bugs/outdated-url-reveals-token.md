# A new Go client with an outdated URL gave its token to a forwarding listener

**Found.** By the author of [the earlier fix](proof-names-no-address.md), by reading. After `api_address` had changed, another user
of the host could listen on the previous address and forward to the new one. A program that started with the previous URL sent it the token
and its tips.

**Cause.** The listener passes on the same bytes as `ssh -L` from another port, so the client cannot tell them apart.

**First fix.** The node can. It records each of its addresses in a file, and the client puts the address that it has dialed into the nonce,
which the proof covers. The node gives no proof for a previous address.

**Rejected.** Requiring the URL's address in the proof breaks tunnels. TLS under the token passes no HTTP proxy, and the listener could pose as one.

**Fix.** The first fix missed an address that the node had left before it recorded any. [Pinned TLS](../client-channel.md), without a fallback for proxies, replaced it.

**Test.** `TestForwardingListenerReadsNeitherTokenNorTip`.
