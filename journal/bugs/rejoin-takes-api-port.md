# `join --port` registered a relay at its own API port

**Found by** an independent test of the operator's tools.

**Symptom.** The node then exited at every start.

**Cause.** A desk keeps its `api_address`, and nothing compared the two.

**Fix.** `join` refuses that port before it calls the service.

**Test.** `TestJoinRefusesTheAPIPort`.

**Cost.** None.
