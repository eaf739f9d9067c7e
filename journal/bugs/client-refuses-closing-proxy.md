# The Go client could not use a proxy that closes each connection

**Found.** By an independent reading of the [node's proof](token-sent-to-other-listener.md). The client also reported a
refused `Host` as a node of an earlier release.

**Cause.** It used only the connection on which the proof had arrived, and took every answer without a proof alike.

**Fix.** Behind such a proxy it dials first and then asks for the proof on another connection, which shows just as well who held
the port at the dial. A 403 is reported as `forbidden`.

**Test.** `TestClientWorksThroughAProxyThatClosesEachConnection`, `TestClientReportsARefusedHost`.

**Cost.** Three connections per request behind such a proxy.

**Later.** [Pinned TLS](../client-channel.md) replaced the proof and its tests.
