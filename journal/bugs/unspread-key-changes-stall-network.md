# Relays that missed the roster with their new keys stopped the network

**Found by** an independent test of the operator's tools.

**Symptom.** With 2 of 4 relays rotating during a cut, or one rotating and one down, every desk kept answering 429.

**Cause.** Holders of the roster refuse the old keys, and the service [withheld it](one-neighbor-counts-as-spread.md) until it reached a
majority, which needed the waiting relays.

**Fix.** An earlier relay that checks in with its new key counts as reachable, once the directory node refuses its old one. Half of the
earlier relays get the roster even if that node has no neighbor. New members never count.

**Test.** `TestRelaysThatWaitForTheirNewKeysCountAsReachable`, and `TestUnspreadRosterDoesNoHarm/NewKeysOfHalfOfTheRelays`, and
`TestNetworkOutlastsFaultsDuringRosterChanges/RelayMissesItsKeyChangeWhileAnotherIsDown`.

**Cost.** A key that checked in before the upgrade does not count. If half of the relays rotate while only the directory node's port is
blocked, they change over, and by reading the network can lack a majority until that ends.
