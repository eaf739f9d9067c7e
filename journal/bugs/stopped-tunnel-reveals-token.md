# A listener on the port of a stopped tunnel could get the token

**Found.** By reading, while fixing [the outdated URL](outdated-url-reveals-token.md). A command or Go program reaches the node
through a tunnel or proxy. While that is down, another user takes its port and forwards to the node, which needs access to the
node's host too. The client sends that user the token and its tips.

**Cause.** The listener passes on the same bytes from the same address as the tunnel, so neither end can tell them apart.

**First fix.** On Linux the client asks the kernel who owns the other end of a loopback connection. It continues only for its own user, a system account,
or the user that the node proves to run as on this host.

That left other systems, system accounts and kernels without socket diagnostics open, and refused a node in a user namespace.

**Fix.** [Pinned TLS](../client-channel.md) replaced the check.

**Test.** `TestForwardingListenerReadsNeitherTokenNorTip`.
