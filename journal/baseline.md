# Baseline

Commit `5299768f1880f87339b3190e095d753dc079a373` is the first on which the main job was measured at peak load on real
processes. Later versions are measured against it.

Hardware: a virtual machine with 32 AMD EPYC cores and 125 GiB that ran nothing else, on a host with other tenants;
Linux, Go 1.26, loopback.

## Peak load

300 processes, 200 broadcasts/s of 4,096 bytes for 60 s from Zipf senders, fan-out 3,1,1,1,1,2, 5 trees per round, and
every delivery checked. The requirement is no broken promise and at most 1% busy.

```sh
go build -o bin/ ./cmd/...
bin/treecast-lab run scenarios/baseline.toml --data-dir /dev/shm/baseline
```

| Run | Node data | Busy of 12,044 | Submit to 99%: p50, p99, max | CPU per delivery | Ingress, upload per payload byte | Largest PSS | Steal time |
|---|---|---|---|---|---|---|---|
| 1 | disk | 1,146 (9.5%) | 21.84, 38.99, 54.87 s | 534 µs | not measured | 28.9 MiB | 525 s |
| 2 | tmpfs | 2 | 5.08, 11.73, 18.06 s | 420 µs | 1.72, 1.72 | 30.4 MiB | 169 s |
| 3 | tmpfs | 4 | 5.06, 11.40, 18.11 s | 432 µs | 1.70, 1.70 | 34.0 MiB | 35 s |
| 4 | tmpfs | 161 (1.3%) | 5.62, 17.67, 26.79 s | 425 µs | 1.61, 1.61 | 30.0 MiB | 110 s |

No run lost, repeated, changed or reordered a broadcast. **The baseline is runs 2 to 4, with node data on tmpfs**, where
a sync costs nothing: 425 µs per delivery and a p99 of 11.73 s in the median. It has little margin, because the nodes
alone need 26 of the 32 cores: run 4 just misses the limit on busy. Run 1 misses it by far. Its 300 nodes wrote up to
255 MB/s to one virtual disk, and the host also withheld a sixth of the CPU time.

The cause was CPU time and not the disk. Commit `bb0dd4b`, after the changes in [node-cost.md](node-cost.md), has 0 busy
on tmpfs and 1 on the disk, in one run each.

## Start-up

| What | Command | Requirement | Three runs |
|---|---|---|---|
| Demo on 2 cores, modules downloaded, empty build cache | `GOCACHE=$(mktemp -d) taskset -c 0,1 go run ./cmd/treecast demo` | 60 s | 43.4, 45.7, 39.7 s |
| 64 nodes ready | `bin/treecast devnet --data-dir DIR --nodes 64` | 15 s | 1.2, 1.2, 1.2 s |
