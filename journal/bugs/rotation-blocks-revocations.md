# With four relays, one desk's rejoin blocked every revocation

**Found by** an independent test of the operator's tools.

**Symptom.** A relay joined again with `--relay no`. No roster could be signed with three relays.

**Cause.** Only `revoke` checked the least number of relays.

**Fix.** The check-in leaves such a key waiting, and tells the desk why, until another relay has joined.

**Test.** `TestLastRelaysKeepRelayingUntilAnotherHasJoined`.

**Cost.** That desk stays a relay with its old key meanwhile.
