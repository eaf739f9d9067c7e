# A pending key made a directory `unreachable`, and `appoint` kept its stolen checkpoint key

**Found by** an independent test of the operator's tools.

**Symptom.** While the roster of a `rotate` was pending, running directories were `unreachable`, and `revoke` and `join` failed. After a break-in, `appoint` silently signed the thief's checkpoint key into the new epoch.

**Cause.** The operator called relays with the keys and addresses of the newest roster, which was not in force. A directory that does not answer keeps its key.

**Fix.** A failed call is repeated with the relay's entry in the roster in force. `appoint` names each directory whose key it keeps, and refuses to keep that of one whose entry is being replaced.

**Test.** `TestDirectoryWithAPendingKeyIsCalledWithItsPresentOne`.

**Cost.** A call to a relay whose new address is pending can take 3 s longer.
