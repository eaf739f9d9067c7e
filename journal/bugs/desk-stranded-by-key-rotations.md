# A desk that was off while all its relays replaced their keys never reconnected

**Found by** an independent test of the operator's tools.

**Symptom.** It stayed on its old roster, and blamed its firewall.

**Cause.** A member got rosters only by gossip, from keys that it already knew.

**Fix.** A node that stays cut off or stale checks in, and fetches the service's roster if that is newer. The calls depend only on
its connection, never on its outbox.

**Test.** `TestKeyChanges/AbsentDeskGetsTheRosterFromTheService`.

**Cost.** In an outage the service gets up to about 100 more requests a second. Such a desk still needs the service to be up.
