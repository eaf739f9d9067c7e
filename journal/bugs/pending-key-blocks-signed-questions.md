# While a new key was pending, signed questions were refused

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** The service certified a name with the newest signing key and only for the desk's newest key, but desks verify it against the roster in force.

**Fix.** It uses the keys of the roster in force. For that, the registry keeps the previous signing key.

**Test.** `TestNameIsCertifiedForTheRosterInForce`.

**Second form.** An independent test of the fix found that a second rotation, while the first was pending, overwrote the previous key. The registry now keeps every retired key that has signed one of
its node's rosters, until the next rotation. The test's case `two_signing_keys` covers that.
