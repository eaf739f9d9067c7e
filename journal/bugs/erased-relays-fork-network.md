# Relays that lost `data_dir` returned to their first roster and formed a second network

**Found by** an independent test of the operator's tools.

**Symptom.** The three first relays of 13 were a majority of roster 1. They answered 201 for tips that reached nobody else.

**Cause.** `roster_file` stayed at the roster of the desk's join.

**Fix.** A desk copies each roster that comes into force to `roster_file`. It also asks the service for the newest serial once
after each start, which ends such a split if whole disks were restored.

**Test.** `TestKeyChanges/RelayWithoutItsDataKeepsItsRoster`.

**Cost.** One more write of the roster per update, and one check-in per start.
