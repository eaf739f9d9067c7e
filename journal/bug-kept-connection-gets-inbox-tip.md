# The previous holder of the node's port can get the inbox's tips (open)

**Found.** By an independent test of the [node's proof](bug-token-sent-to-other-listener.md). A listener answered while the
node was down, kept the page's connections, and forwarded them to the restarted node.

**Cause.** A page cannot choose, identify or close the connections that its browser reuses.

**Partly fixed.** After any answer without a valid proof, the page erases its session and sends nothing more. A stopping node
gives a proof, so restarts do not trigger that (`TestInboxGivesAnotherListenerNothing`). A proxy's error page does.

**Open.** A listener that holds a request until the node is back is not noticed, and one that serves the page at a reload
controls it.

**Rejected.** Signing out when a proof is younger than its request, which also happens at honest restarts. Encrypting the
page's requests under the session token, which a forged page defeats. Only an authenticated origin closes both, and that
needs a certificate that the browser trusts.

**Test.** `TestInboxGivesNoTokenToAListenerThatHoldsItsRequests`, an expected failure.
