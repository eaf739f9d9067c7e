# A desk accepted a retired signing key as the join service

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** After `rotate-signing-key`, members still sent their check-ins to a service with the old key, and believed its answers.

**Cause.** Only `join` set the least serial that the service has to reach.

**Fix.** The serial of the desk's newest roster counts too.

**Test.** `TestStoredRosterRetiresTheServicesKey`.

**Cost.** Members do not call a restored service whose key the network has retired, until `rotate-signing-key`.
