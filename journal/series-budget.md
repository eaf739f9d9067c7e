# A budget for series of single tips

## The problem

The [joint estimator](joint-estimator.md) found it. Among 1,000 simulated desks, colluders that could link 50 queued single tips named 4.7% of the series, and 10.2% (upper end 16.9)
with their strongest attack. Series of 12 gave 2.2%. Each single tip reveals as much as a tip of a channel, but only a channel had an account that ended it.

The same queue was slow. In a quiet network, 50 small tips of one desk took 74 s at p99, and at the peak a desk's second tip of a round set the main job's p99.

## Options

| Option | Result |
|---|---|
| Store every tip, and send those beyond the budget slowly | Rejected. A colluder that knows the submission times links the tips by their delay at any pace, and a silent network has no pace that hides them |
| One account for all single tips | Rejected. It would refuse the busiest desk of the peak within two minutes, although nothing links its tips |
| One account that other desks' tips drain | Colluders can fake those, and in a busy network a client could rebuild its queue every few rounds |
| **That account, and a second one for queued tips that only time drains** | Chosen. The node refuses as busy, so no tip is lost, and consent overrides it |

The first account replaced [a scan of the recent receipts](linkable-tips.md), which forgot a tip with its receipt. It keeps that entry's rule of one tip in 20, which [later](bugs/busy-desk-is-named.md) became one in 25.

## Split trees

Two single tips now share the six stems that every tree builds anyway, with 2 or 3 each.

| Option | Price |
|---|---|
| Twelve stems, so that each tip keeps 2 to 6 copies | 56 more seals in every tree, or a build time that shows the second tip |
| Both tips to one pair of leaves | Double releases are rare in a large network at a low load, so they would link a desk's trees |
| **Two pairs of one group** | Two more seals in every tree. The stems need no other relays |

By the model, a tip with 2 or 3 copies shortens a conversation from 35 tips to 23, and first hops can destroy it 2.7 times as often. Its charge and its share
of skips follow from that, with a margin of 15% for what two bodies show together. Channels and retries never split a tree.

A body now holds 16 small tips instead of 8. Three bodies of 2 copies would carry 42 tips of 200 bytes, which is still less than the burst of `busy-desk`.

## Results

Each is one simulated run among 1,000 desks.

| Scenario | Before | After |
|---|---|---|
| `queued-series` under the strongest attack, seed 1 | 10.2% of the series named | 0.7% (1.3) of the tips. The desks took 8 tips of each 50 |
| `busy-desk`, seed 560003: median and p99 | 47 and 74 s | 12 and 21 s, with no refusal |

## What remains

- Colluders that fake 20 tips for each real one drain the first account. No node can tell that load from a real one.
- Nothing limits tips that their text links.
- `busy-desk` needs two trees, and the network leaves its quiet pace only after the first has arrived.

Tests: `TestQueueOfSingleTipsHasTheBudgetOfAChannel`, which was an expected failure, and the others in `core/sender/series_test.go`.
