# A listener on the port of a stopped tunnel can get the token (partly open)

**Found.** By reading, while fixing [the outdated URL](bug-outdated-url-reveals-token.md). A command or Go program reaches the node
through a tunnel or proxy. While that is down, another user takes its port and forwards to the node, which needs access to the
node's host too. The client sends that user the token and its tips.

**Cause.** The listener passes on the same bytes from the same address as the tunnel, so neither end can tell them apart.

**Fix.** On Linux the client asks the kernel who owns the other end of a loopback connection. It continues only for its own user, a system account,
or the user that the node proves to run as on this host.

**Open** on other systems, for a listener under a system account, and if the kernel does not list the socket. Encryption between client and node would cover those. It must pass HTTP proxies, as the web inbox's envelopes do, and carry
streams, as they do not. It was not built. A proxy with an `https` URL is not affected.

**Test.** `TestForwarderOfAnotherUserGetsNoToken`, whose refusals need root, and `test/repro/clients/stopped_tunnel_reveals_token.py`.
`TestListenerOnAStoppedTunnelsPortGetsNoToken`, whose listener has a trusted owner, is an expected failure.

**Cost.** Users cannot share a tunnel that one of them runs.
