# Relays that started while the directory node was cut off formed a second network

**Found by** an independent test of the operator's tools.

**Symptom.** Nine new relays and four old ones each had a majority of their own roster, and both sides answered 201.

**Cause.** The join service handed out a roster as soon as it was signed. Earlier members refuse new keys, so the new relays could
not pass it on.

**Fix.** A new key gets the roster only once half of the directory node's outbound neighbors have claimed a serial that lists it.
The members of the first roster need not wait, nor does anyone after `recover --no-network`. Waiting for the directory node to be
ready on the new roster would deadlock, because that can need the new relays.

In the first attempt, the old relays fetched the roster by their check after a start, and lost their majority to the nine that
were still waiting. A node now [fetches only a roster that has spread](fetched-roster-stalls-network.md).

**Test.** `TestNewKeyGetsNoRosterThatTheRelaysLack`.

**Cost.** Nobody joins while the directory node is cut off. Colluders that hold most of its outbound links can delay joins until
those links change.
