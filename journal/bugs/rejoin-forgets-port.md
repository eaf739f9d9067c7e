# A relay that had moved returned to its first port

**Found by** an independent test of the operator's tools.

**Symptom.** A plain `join` after `join --port 9000` listed the first port again.

**Cause.** The default came from `api_address`.

**Fix.** It now comes from [the last join](rejoin-publishes-address.md), or else from the roster.

**Test.** `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin`.

**Cost.** None.
