# `set` did not check cover traffic below 1,000 members

**Found by** an independent test of the operator's tools.

**Symptom.** `round_ms=50` was accepted, and each idle relay of five uploaded 20.8 Mbit/s.

**Cause.** Cover and slots were judged only with the defaults of large networks, whose trees are far narrower.

**Fix.** A small network's overrides are also judged with its own defaults. Large networks are exempt, or they could not set a
`slot_ms` near their own default. If one shrinks, rosters [leave the override out](upgrade-blocks-publication.md).

**Test.** `TestSetChecksTheLoadOfASmallNetworkAndTheFaultBound`.

**Cost.** A small network cannot set such values in advance of its growth.
