# A new Go client with an outdated URL gives its token to a forwarding listener (open)

**Found.** By the author of [the earlier fix](bug-proof-names-no-address.md), by reading. After `api_address` has changed, another user
of the host listens on the previous address and forwards to the new one. A program that starts with the previous URL sends it the token
and its tips. The commands read the address from the configuration, and are not affected.

**Cause.** The listener passes on the same bytes as `ssh -L` from another port, so the client cannot tell them apart.

**Options.** Requiring the URL's address in the proof would break programs that use such a tunnel. Encrypting the connection under the
token, as TLS with a key derived from it, would work, but is a second protocol on the API's port; the web inbox's envelopes cannot
carry streams. Neither was built.

**Test.** `TestNewClientWithAnOutdatedURLRevealsNoToken`, an expected failure.
