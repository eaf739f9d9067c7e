# A new desk got a roster that no relay had

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** The operator's host was lost while it was cut off. After `recover`, that desk and the network had different rosters with one
serial.

**Cause.** The service checked that some roster with the key had spread, and then served its newest one.

**Fix.** The check-in says whether the directory node's neighbors lack the newest roster, and the desk waits until they have it.

**Test.** `TestCheckInReportsARosterThatNoRelayHas`, `TestPendingKeyFetchesNoUnsentRoster`, and
`TestUnspreadRosterDoesNoHarm/NewDeskChecksInBeforeAFailover`.

**Cost.** A desk that checks in just after a publication waits for its next check-in.
