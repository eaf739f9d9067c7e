# A port mapping went to another host or service, or was never renewed

**Found by** independent tests of the libraries and of ordinary set-ups, with mock routers.

| Symptom | Cause | Fix |
|---|---|---|
| After DHCP gave the desk another address, the port stayed open to the previous one | UPnP renewals repeated the address of the discovery | Each request finds the address anew, and first deletes the mappings if it has changed |
| After a killed and repeated `join`, the port closed with the lease | The first join's mapping passed for a static one | `join` stores the gateway before it asks for a mapping |
| `join` blamed a firewall | It mapped the port on a disconnected service | Services that report no connection come last |
| A description in ISO-8859-1 was "no answer" | Only UTF-8 was decoded, and the error was discarded | The declared encoding applies, and the error is reported |

**Test.** `TestPortMappingSurvivesFaults`.

**Open.** An independent test of the fix found another form on real processes, which no test covers yet. After a crash and a new private address, the UPnP mapping stays with the previous address until its lease ends, because `addPort` does not handle the router's error 718.
