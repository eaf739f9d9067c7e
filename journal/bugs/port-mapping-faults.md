# A port mapping went to another host or service, or was never renewed

**Found by** independent tests of the libraries and of ordinary set-ups, with mock routers.

| Symptom | Cause | Fix |
|---|---|---|
| After DHCP gave the desk another address, the port stayed open to the previous one | UPnP renewals repeated the address of the discovery | Each request finds the address anew, and first deletes the mappings if it has changed |
| After a killed and repeated `join`, the port closed with the lease | The first join's mapping passed for a static one | `join` stores the gateway before it asks for a mapping |
| `join` blamed a firewall | It mapped the port on a disconnected service | Services that report no connection come last |
| A description in ISO-8859-1 was "no answer" | Only UTF-8 was decoded, and the error was discarded | The declared encoding applies, and the error is reported |

**Test.** `TestPortMappingSurvivesFaults`.

An independent test of the fix found the first of these further forms on real processes, and the others by reading:

| Symptom | Cause | Fix |
|---|---|---|
| After a crash and a new private address, the UPnP mapping stayed with the previous address | The router answers error 718, and the new process did not know that address | The mapping's description has a hash of the API token. After error 718, the node deletes a mapping with its own description, and so never another desk's |
| The mapping stayed on a service that disconnected later | Such a service accepts renewals | Each renewal asks for the status first. It keeps the old mapping: a first version removed it, which would have closed the port at each renewal on a router with a wrong status |
| A failed UDP renewal removed the working TCP mapping | Renewals used the rollback of the first request | They no longer do |
| A stopping node deleted another host's mapping of its port | It deleted by port | It asks whose the mapping is |

`TestPortMappingSurvivesFaults` covers the first two, and `TestUPnPLeavesOtherMappingsAlone` the others. `checkPortMapping` looked for a text that `join` always prints, and now checks the relay's address.

A review found one more form by reading. In its secure mode, miniupnpd refuses with error 606 to delete the mapping of a host's previous address, so the relay was unreachable until the lease of
an hour had ended. UPnP now takes NAT-PMP's lease of 2 minutes. `TestUPnPMappingReturnsSoonAfterAnAddressChangeInSecureMode` measured 1 hour before that change. A router that both has such a mode and
accepts only permanent leases keeps the old mapping until someone deletes it there, and the node logs error 718.
