# A year with a compressed clock

**Problem.** The directories' index once grew forever, and a study found that only by calculation. No test ran long enough to show another table or file of that kind.

## Method

Nobody can list every table, so both tests measure everything and report whatever grows in each quarter of the year.

| Test | The year | Measures | Takes |
|---|---|---|---|
| `TestNoTableGrowsWithTime` | 10 simulated nodes that never restart. They run for 2 minutes on each of 364 days, with a new roster and 50 tips, and are paused for the rest. Each week has an appointment | The elements of every map and slice that the cores can reach, by reflection, for each struct field | 5 minutes |
| `TestNoFileGrowsWithTime` | 5 relays and the operator's service as processes. They start 52 times, each a week later, replace their keys and send a tip each. Every fourth week has an appointment | The count and bytes of their files, for each pattern of names | 15 minutes |

## Results

Both kept every promise through the year, and nothing grew without a bound. These grew throughout, because their bounds lie beyond the runs:

| What | Growth | Bound, by reading |
|---|---|---|
| An epoch's list of terms | 28 bytes per appointment | 64 KiB, which is about 2,300 appointments. A further one is refused |
| Channels that a client opens and never closes | One each | 4,096 per desk, and then an error that says to close some |
| Key files, with the manifest and the reserve | 1.4 files per week | An hour closes 6,000 checkpoints after its expiry, and the processes signed fewer. The simulation has no key files |
| The outbox | 30 kB per start | Sealed receipts go after 2 minutes without a restart, and each start lasted 16 s. Otherwise 65,536 |
| `directory.db`, the checkpoints' file and the mixed headers | Up to 8 kB per week | 16 MiB, 16,384 positions and 4 MiB |

## What failed, and what is not covered

- **With the rules of large networks, the first simulation delivered almost nothing.** A desk that returns after a day holds its tips for up to an hour of running time, and these run for 2 minutes a day.
  The pending tips accumulated, and I ended the run after 47 minutes. The test now has the rules of small networks, so it does not cover the tables that only large ones fill.
- The first runs on processes never replaced an onion key. Nodes that start before the service repeat their offer only after 5 minutes.
- Neither test covers the daemon's memory outside the core, or a change of the members.
