# A new network's first directories

## Problem

A new network had one directory, the operator's node, until a person ran `appoint`. While that host was down, no tip was accepted. The service could not
appoint others, because an epoch needs the operator key, which is offline.

## Who signs

| Option | Why not, or why |
|---|---|
| Use `operator.key` while it is in the state directory | It rewards leaving the key on the host. |
| Let the signing key sign epochs | An epoch is verified without a roster, so a retired signing key from any old backup could replace the directories for ever. |
| **A deputy key** | Chosen. `init` certifies it, no backup has it, and the service removes it after its use. Its epochs have IDs below 2^32, and those of the operator key are microseconds since 1970, so any `appoint` voids it. |

While the deputy exists, the host is the only directory, and is trusted anyway.

## Whom it chooses

Four directories tolerate one corrupt one. Two can fork the chain, which a single trusted directory never does. So a careless default is less safe than none.

| Rule | Chance of two colluders among three, calculated |
|---|---|
| The best uptime and delay | Up to 100%, because colluders can buy both |
| At random among the suitable relays, if half of the desks are suitable and all colluders are | 35% |
| At random among all desks | 10% |
| **Among the first eight desks that were invited** | 0 if at most a fifth of those collude |

The promises assume that at most a fifth of the desks collude at every size of the network, and a fifth of nine members is one. The order of the invitations
is the operator's, while colluders could win a race to join. **The rule moves the choice to the operator; it does not remove it.** If the first eight rows of an imported list are arbitrary, the chance
is 10% or more again. So `init` and the manual say that the most trusted desks come first.

A founder must have been present in 99% of a day. An hour would admit desks that stop in the evening, and three of those would halt the chain every night. A desk that stops only at weekends still passes.
The four are in different failure domains, so a rehearsal on one host keeps its single directory.

## Measured

`TestServiceAppointsTheFirstDirectories` runs six real nodes under load, without the operator key and with a stored day of uptime. The service skips the founder with an outage, and hands over
without a lost tip or a gap. Tips are then accepted while the operator's host is down, and `directories replace` works.
