# The previous holder of the node's port could get the inbox's tips

**Found.** By an independent test of the [node's proof](token-sent-to-other-listener.md). A listener answered while the
node was down, kept the page's connections, and forwarded them to the restarted node.

**Cause.** The page asked for a proof before each request, but it cannot choose, identify or close the connections that its
browser reuses.

**Failed attempt.** Signing out after any answer without a valid proof. A listener that held a request until the node was
back went unnoticed, and a proxy's error page signed honest users out.

**Rejected.** Signing out when a proof is younger than its request, which also happens at honest restarts. A new host name
or port after each restart, which does not pass `ssh -L`.

**Fix.** The connection no longer matters. The page encrypts each request under its session token, which it never sends, and
the node encrypts the response. All requests have one path and size. The node remembers the nonces of a random epoch, which
each change must name, so a replay cannot close a later channel or store a refused tip. An answer that is not encrypted never
counts as "Not sent". Encryption was first rejected because a forged page defeats it. That takes a reload by the user, and
[needed its own fix](forged-page-gets-inbox-tip.md).

**Limit.** The listener can still delay requests, and a tip adds some to the page's regular ones.

**Tests.** `TestInboxRevealsNothingToAListenerThatForwardsItsRequests`, `TestInboxBelievesNoRefusalThatIsNotEncrypted`,
`TestChangeIsAdmittedOnce`.

**Cost.** A request has 5 KiB and a response at least 2 KiB. At an idle page's five requests a second, that is about 35 KiB/s
through a tunnel. Each request takes one round trip instead of two.
