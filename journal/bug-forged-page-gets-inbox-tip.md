# A page from another holder of the node's port gets the inbox's login and tips (open)

**Found.** While fixing the [kept connection](bug-kept-connection-gets-inbox-tip.md). It takes a hostile user of the same
host, a stopped node, and a load of the page while that user has the port or one of the browser's connections.

**Cause.** A browser trusts whatever answers at an `http` origin. The forged page reads the tab's session token, and what
the user types.

**Rejected.** Keeping the token only in memory: every reload then signs out, and the forged page still gets the next tip.
A service worker that serves the page: the browser updates it from the same port. A page in a private file: it needs an
exception from the check of origins, and fails through a tunnel and in sandboxed browsers. Only an authenticated origin
closes this, and that needs a certificate that the browser trusts. None of these was built.

**Test.** `TestInboxGivesNoSessionToAForgedPage`, an expected failure.
