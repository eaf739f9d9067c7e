# A listener on the port of a stopped tunnel can get the token (open)

**Found.** By reading, while fixing [the outdated URL](bug-outdated-url-reveals-token.md). A command or Go program reaches the node
through a tunnel or proxy. While that is down, another user takes its port and forwards to the node, which needs access to the
node's host too. The client sends that user the token and its tips.

**Cause.** The listener passes on the same bytes from the same address as the tunnel, so neither end can tell them apart.

**Options.** Only encryption between client and node helps. It must pass HTTP proxies, as the web inbox's envelopes do, and carry
streams, as they do not. It was not built. A proxy with an `https` URL is not affected.

**Test.** `TestListenerOnAStoppedTunnelsPortGetsNoToken`, an expected failure.
