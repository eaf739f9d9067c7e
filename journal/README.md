# Journal

Each entry records one design decision: the problem, the options with their numbers, and the wrong guesses. It describes the code of its time, and the manual in `docs` describes today's.
The [bugs](bugs/README.md) have an index of their own.

## Checkpoints and delivery

- [A late acceptance names the sender of a chained channel](acceptance-timing.md)
- [The wait from a release to its acceptance](acceptance-wait.md)
- [Appointing directories](appointing-directories.md)
- [An archive of a week, and backfill](archive.md)
- [A year with a compressed clock](a-year-of-running.md)
- [Storing checkpoints, and importing an earlier release's log](checkpoint-storage-and-import.md)
- [Bounding the directories' index](bounded-index.md)
- [What the checkpoints cost](cost-of-checkpoints.md)
- [Delivery by position](delivery-by-position.md)
- [Directories on raft](directories-on-raft.md)
- [One set of rules for forks and epochs](forks-and-epochs.md)
- [New tips during a long catch-up](history-and-live-traffic.md)
- [A silent loss behind the live stream](history-behind-the-live-stream.md)
- [Inbox storage](inbox-storage.md)
- [Writing less to the disk](disk-writes.md)
- [Suspicions about gossip, the pool and the log that were no bugs](leads-of-the-inbox.md)
- [A stall of `forward` that did not recur](stall-of-forward.md)
- [Failed reads, slow reads, the retention clock and the gap table](log-reads-and-retention.md)
- [Lost logs and missing predecessors](lost-logs.md)
- [Counting only the relays that are present](counting-present-relays.md)
- [Telling a minority partition from a healthy network](majority-evidence.md)
- [Memory under forging](orphan-memory.md)
- [Splitting the outbox, and showing it to its sender](visible-outbox.md)
- [The outbox and admission on the chain](outbox-on-the-chain.md)
- [Proven time](proven-time.md)
- [An outbox from an older disk](restored-outbox.md)
- [Ordering the operator's changes](rosters-on-the-chain.md)
- [What the simulator found in the checkpoints](simulating-checkpoints.md)
- [Why the voting design did not converge](why-voting-failed.md)

## Trees and anonymity

- [The adversary's log, estimators and behaviors](adversary.md)
- [One likelihood for the scripted colluders](joint-estimator.md)
- [Anonymity of the windows](window-results.md)
- [Colluders that flood batches](batch-flooding.md)
- [Busy desks, feeds, channel ends and outages](busy-desks.md)
- [One account per channel, and the tree that pays for it](channel-account.md)
- [Windows: hiding first-hop drops from the leaves](channel-windows.md)
- [The channel between a client and its node](client-channel.md)
- [Even relay duty, and skipping absent relays](duty-schedule.md)
- [First hops that spare suspects, and adapt](first-hop-attacks.md)
- [No signature on a channel's first message](first-message-signature.md)
- [The joint attacker sets the leak budget](joint-attacker.md)
- [Deferring a tip after an outage of its link](link-outages.md)
- [Forward-secure generators](forward-secure-generators.md)
- [The tail of the latency on real processes](latency-tail.md)
- [The leak budget and the channel limit](leak-budget.md)
- [Which single tips need a window, and who gets the next tree](linkable-tips.md)
- [One-round trees](one-round-trees.md)
- [Relays behind NAT](relays-behind-nat.md)
- [Reading without UDP](reading-without-udp.md)
- [The search for a better tree](tree-search.md)
- [A budget for series of single tips](series-budget.md)
- [Merging, delaying, or both](merging-or-delaying.md)
- [A failed attempt points at its sender](missed-attempts.md)
- [Erasing the sender's traces](outbox-erasure.md)
- [One body key per edge cannot be built from symmetric cryptography](per-edge-keys.md)
- [Relay key rotation](relay-key-rotation.md)
- [How fast retries slow down](retry-backoff.md)
- [Counting root copies, and searching for leaks](root-copies-and-leak-search.md)
- [What the timing of a node shows](sender-timing.md)
- [The signed hour](signed-hour.md)
- [A hard tree limit, and bursts of windows](tree-limit-and-window-bursts.md)
- [Simulated results before the shared tree limit](earlier-results.md)
- [An independent review of the merging tree](tree-review.md)
- [Tree shape, batch size and burst policy](tree-shape.md)

## The monitor

- [A directory that times its bitmaps](bitmap-timing.md)
- [Countersigned bitmaps, and audits of the relays that they leave out](countersigned-bitmaps.md)
- [Elastic slots, and a stride for overloaded hosts](elastic-slots.md)
- [The monitor under one-round trees](monitor-for-one-round-trees.md)
- [The monitor's failover](monitor-failover.md)
- [The monitor under the merging tree](monitor-load.md)
- [Deep trees, and a monitor that removes droppers](relay-monitor.md)

## Gossip, load and cost

- [Baseline](baseline.md)
- [Relays that lose their port forwarding](closed-ports.md)
- [What the fixes since 5e65a64 cost](cost-of-the-fixes.md)
- [What the correctness fixes cost](cost-of-the-correctness-fixes.md)
- [Datagram transport](datagram-transport.md)
- [Pacing cells for short queues](cell-pacing.md)
- [Tokens without a flood](false-floods.md)
- [A flood below the threshold rate](floods-on-thin-uplinks.md)
- [Gossip's latency against its floor](gossip-latency.md)
- [Gossip's overhead and latency](gossip-overhead.md)
- [Stripes: push trees from subscriptions](stripes.md)
- [Fewer frames per round](frames-per-round.md)
- [Retries whose cause colluders know](causes-of-retries.md)
- [Pushing a message while it is rare](gossip-push.md)
- [Gossip as acknowledged streams of each node's log](gossip-streams.md)
- [Which of gossip's thresholds are needed beside checkpoints](gossip-thresholds.md)
- [GossipSub's cheapest settings](gossipsub-settings.md)
- [Bounding one member's flood without learning who sends](member-floods.md)
- [The CPU cost of a delivery](node-cost.md)
- [Cost and latency against earlier versions](cost-by-version.md)
- [Earlier measurements of a node's cost](earlier-costs.md)
- [Surviving a flash crowd without slowing a normal day](overload-control.md)
- [One admission rate, from what the relays' uplinks carry](admission-rate.md)
- [Strict priorities on each uplink, and requests that follow spare upload](uplink-scheduler.md)
- [50,000 nodes on real machines](real-machine-scale.md)
- [Where the time goes](where-the-time-goes.md)
- [Where the time goes with one-round trees](time-of-one-round-trees.md)
- [Where the time goes with stripes](time-with-stripes.md)
- [Where the time goes with shorter slots](time-with-shorter-slots.md)
- [Slots of 100 ms](shorter-slots.md)
- [The hard cases, and why most miss their targets](hard-cases.md)
- [A rate for each edge, against floods of cells](edge-rates.md)
- [One-round trees on real machines](real-machines.md)
- [Admission on saturated hosts](saturated-hosts.md)
- [One signal for a lack of CPU time](busy-share.md)
- [The first release on real machines](first-release-on-real-machines.md)

## Desks, readers and the operator

- [A download budget, and skips as exact gaps](download-budget.md)
- [Joining behind a router](joining-behind-routers.md)
- [Named API tokens](named-tokens.md)
- [Moving a relay or the operator's host](moving-hosts.md)
- [A new network's first directories](first-directories.md)
- [The operator's tool and joining](operator-and-joining.md)
- [Warnings without a metric, and a slow `revoke`](operator-warnings.md)
- [Small packets, source addresses and diagnosis](paths-and-diagnosis.md)
- [Queries, watches and pins](queries-watches-and-pins.md)
- [The releases before checkpoints](earlier-releases.md)
- [Replies, corrections and retractions](replies-and-amendments.md)
- [A keyring that no disk shows](keyring.md)
- [Restoring the operator's backup](restoring-a-backup.md)
- [The rosters' log of revocations](revocation-log.md)
- [Roster updates](roster-updates.md)
- [Following a beat: whole words, languages, copies and kept matches](beats.md)
- [The search index](search-index.md)
- [What a sender is told](submission-answers.md)
- [Safe defaults: consent, uptime and withdrawn text](safe-defaults.md)
- [Paired devices and counts per person](paired-devices.md)
- [The operator's notices, and names under public feeds](notices-and-names.md)
- [The web inbox and the reading paths](web-inbox.md)
- [Forwarding to a webhook](webhook-forwarding.md)
- [Forwarding at the peak rate, chat templates and notifications](chat-and-notifications.md)

## Tests and reviews

- [The README's test command](test-command.md)
- [Tests that fail by chance](deterministic-tests.md)
- [Fault tests of the checkpoints on real processes](checkpoint-fault-tests.md)
- [Excluding relays by their disputes](disputes.md)
- [How many nodes a real host carries](host-capacity.md)
- [One harness for real processes](one-test-harness.md)
- [An independent check of the promises](final-promise-check.md)
- [Open leads](open-leads.md)
- [Five random schedules that failed at the second release](open-schedules.md)
- [Random fault schedules](random-fault-schedules.md)
- [Faults on real machines](real-machine-faults.md)
- [An independent test of the changes since d30afc45](review-of-wire-version-4.md)
- [An independent test of stripes, backfill and paired devices](test-of-stripes-and-devices.md)
- [An independent test of the cuts in packets and processor time](test-of-the-packet-cuts.md)
- [Review of the limits of anonymity](review-of-the-anonymity-limits.md)
- [Review of loosened checks](review-of-loosened-checks.md)
- [Recovering tips that strict mode refused](review-of-refusals.md)
- [Reviews of the tests that the correctness fixes changed](review-of-the-correctness-fixes.md)
- [A model's review of the manual](review-of-the-manual.md)
- [Review of the tests and promises from 2fe676c5 to e344a0b2](review-of-the-branch-tests.md)
- [Review of the tests that checkpoints changed](review-of-the-checkpoints-tests.md)
- [Review of the tests that the new trees changed](review-of-the-trees-tests.md)
- [Review of the tests that stripes, outbound relays and split trees changed](review-of-the-stripes-tests.md)
- [Review of notices, proxies, direct writes and the tests that the packet cuts changed](review-of-the-packet-cuts.md)
- [The simulator's engine](simulator-engine.md)
- [A checker that says what it has not shown](stricter-checker.md)
