# While a new key was pending, signed questions were refused

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** The service certified a name with the newest signing key and only for the desk's newest key, but desks verify it against the roster in force.

**Fix.** It uses the keys of the roster in force. For that, the registry keeps the previous signing key.

**Test.** `TestNameIsCertifiedForTheRosterInForce`.

**Open.** An independent test of the fix found another form on real processes, which no test covers yet. A second rotation while the first is pending overwrites the previous key, and blocks signed questions until the first is in force.
