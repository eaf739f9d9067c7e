# A desk that had stopped relaying published its address after its disk was restored

**Found by** an independent test of the fixes.

**Symptom.** A plain `join` made it a relay again.

**Cause.** The role in the restored `node.toml` was sent as the user's own request.

**Fix.** The request is marked as a default whenever `--relay` is omitted, so the service's record of a member that does not relay
prevails.

**Test.** `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin` and `TestOnlyAnExplicitOfferMakesAMemberARelay`.

**Cost.** None.
