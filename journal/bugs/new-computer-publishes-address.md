# A member that did not relay became a relay on a new computer

**Found by** an independent test of the operator's tools.

**Symptom.** A plain `join` in an empty directory published its address.

**Cause.** Only the desk's own files kept its role.

**Fix.** The request says whether the user has asked to relay, and the service declines a default offer of a member without an
address.

**Test.** `TestOnlyAnExplicitOfferMakesAMemberARelay`.

**Cost.** A new optional field in the join request.
