# A listener at another address could forward the node's proof

**Found.** By an independent reading of the [node's proof](token-sent-to-other-listener.md). A listener at the node's
previous address, or at the other address of `localhost`, got the Go client's token.

**Cause.** The proof showed that the node was listening, but not where.

**Fix.** The node also proves its address. The client takes it for `localhost`, and refuses a forwarded proof whose address
differs from its first. Requiring the URL's address was rejected, because it rules out `ssh -L` to another port. A new client
with an outdated URL was [another bug](outdated-url-reveals-token.md).

**Test.** `TestListenerAtTheNodesPreviousAddressGetsNoToken`, `TestListenerAtAnotherAddressOfLocalhostGetsNoToken`.

**Cost.** A running client behind a tunnel must be restarted when `api_address` changes.

**Later.** [Pinned TLS](../client-channel.md) replaced the proof and its tests.
