# Behind a router, the operator's tools took their own node for lost

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** Without hairpin NAT, the node was `unreachable`. `appoint` rebuilt the index needlessly, and `revoke` failed once another directory was down.

**Cause.** Every call went to the roster's address, which only other hosts could reach.

**Fix.** If the host does not have that address, a call to its own node tries the listen address first. TLS still authenticates the node.

**Test.** `TestLocalRelayIsCalledAtItsListenAddress`.
