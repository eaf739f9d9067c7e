# `join --port` registered a port at which the node did not listen

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** A relay with a `listen_address` passed the test at the new port, and was unreachable from then on.

**Cause.** The test bound `--port`, and the node binds `listen_address`.

**Fix.** The test binds `listen_address`, and a refusal names that setting. `join` does not rewrite it, because a router may map the new
port to it.

**Test.** `TestRelayTestUsesTheListenAddress`.

**Cost.** Such a relay has to stop its node to change its port.
