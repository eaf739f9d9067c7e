# Open leads

Independent tests left these suspicions. Most come from reading alone. Their confirmed finds have a file in [bugs](bugs/README.md).

## From the independent tests of 25a6ab51 and its fixes

From reading, unless a run is named:

- With syncs of 50 ms on a loaded machine, one observer of the ports named 6 or 7 of 16 senders at best, against 4 by chance. Desks with one core were not measured.

## From the independent tests of the fixes after 3a421ae9

From reading, unless a run is named:

- The margin of `appoint` for samples of 128 relays has not run on processes.
- An interrupted `appoint` that is never repeated may give a needless gap at a much later one. The service warns `epoch_unknown` meanwhile.
- A contested desk that has lost its index blocks an import after `readmit --all`. That command prints its name, by which it can be readmitted.
- A second restoration before any `appoint` may hide a loss under the first lost host's roster, if the host between them left no gap of serials.

## From the last independent test of the clients

From reading:

- A neighbor may be able to time the node's work for the polls of `send`, which come every 200 ms until the acceptance.
- After a rollback of its node, `forward` may post an earlier correction than the one that the webhook has.
- The inbox ignores the line `retraction_reason omitted` in a secret's file. At a desk that lacks the first retraction, it asks once and then publishes a typed reason.
- `retract` reads the secret's file once. It may miss the copy of a `send` at a second desk that starts while it waits for its node.

## From random schedules

- Seed 91000400 awaits a deferral of hours under flooding colluders, and its process was killed on a machine with 32 GiB. Its live heap grew steadily, probably with the simulated logs.

## Not run

Spare links among over 80 nodes; the systemd units; Safari; the web inbox among 1,000 members; and hours that close by themselves.
No independent test has run the fixes after 75520eae, the repeated offers of void tips, or the fixes of the monitor and the relays' record of cells.
