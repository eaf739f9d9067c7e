# Moving a relay or the operator's host

## Problem

A relay's address was part of its invitation. After its provider changed the address, the desk could neither relay nor send,
because relays answer a relay at its listed address. It needed a person at each end, and then a roster, which takes 15 to 30 minutes
from 1,000 desks on. The operator's address could not change at all.

## Options

| Option | Why not, or why |
|---|---|
| Report the address, and wait for the roster | 15 to 30 minutes. It cannot move the operator's node: that node gets no probe replies, so the service never has the majority that it needs to publish. |
| Apply the pending roster's addresses at once, and sign it again for each move | A replaced roster is no base for a delta, so neighbors would fall back to 6 MB downloads. A pending roster also cannot be replaced in its last 7.5 minutes. |
| Learn addresses from authenticated datagrams, as WireGuard does | A parent sends to a child from which it has never heard. The relay would have to tell 50,000 desks, and cannot reach those that do not relay. |
| Let the relay sign its address, and gossip that | Nobody checks the address, so a member could aim the network's cells at any host. 10,000 colluders could also flood updates. |
| **A signed address list beside the roster** | Chosen. One signer bounds its rate and size, and has called the address back. |

No tree depends on an address, so nodes need not switch in the same round. The list names the last roster serial to which it applies. It thus expires without a clock,
and a retired signing key's lists end with its rosters.

The service also gives the list to eight random relays each second, by the operator's call. That is what moves the operator's own node, which has no network time and so no links.
That node moves only by a command, because its peers' claims about its address cannot be verified by a call from outside.

A move is not refused because another relay is listed at the address. Two relays that swap addresses would block each other for ever, and the call has shown who holds it.

## Measured

`TestHostsMoveWithoutAnInvitation` has five hosts in network namespaces, and an activation delay of 15 minutes, so that no roster helps.
The time is from the change of the address until the moved relay has had a tip accepted and has read another's, on two busy cores.

| Case | Time |
|---|---|
| A running relay | 28 s |
| A relay that restarts at the new address | 29 s |
| A relay, after the operator's host has moved too | 30 s |

Later runs beside other tests took up to 37 s.

The third case of the test restores an outdated backup on a host with another address. Its first version failed: `appoint` called the operator's own node at
the roster's address, which was still the old one.

## Left open

- The port stays the same. A relay whose router maps another one needs an invitation.
- While the service is down, no relay can move.
- Colluders that move all the time can fill the list's 1,024 entries. Others then wait for the roster.
- On systems other than Linux, a relay binds its listed IP address, and needs a restart after that is gone. This was not tested.
