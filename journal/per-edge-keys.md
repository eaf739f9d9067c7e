# One body key per edge cannot be built from symmetric cryptography

## The problem

The relays of one layer share a key and a ciphertext, so one colluder per layer traces a tree. The plan was to give each child entry its own
body key, and then to branch early, as in `1,1,1,1,3,1,2,1,1,1`. The model behind that plan assumed unlinkable edges, and no construction.

## Why the plan does not work

The sender uploads one body, which is the plaintext plus the key streams of a set K of keys. A relay adds or removes the streams of the keys in its
header. Every leaf must end with the plaintext, so **every path removes every key of K**. A key that the stem has not removed is therefore known to one relay in each branch.
Two colluders that hold it compare their headers, whatever bytes they have received.

| Option | Result |
|---|---|
| An independent key for each child | Only one leaf obtains the plaintext |
| Layer keys as today, and a mask for each edge, which the child removes | The bytes differ. Colluders remove their masks and compare as before. Our estimators compare digests of bodies, and would have reported a gain that does not exist |
| Only masks below the first branch | Every relay there can strip its mask, and obtains the same inner body. Any two colluders link, across any number of honest layers |
| Masks that span several hops, or keys of K at different depths in each branch | The two holders of a key link across the honest relays between them, which is worse than one layer |
| One body for each leaf | Sound. The stem, which carries all cover, has 6 times the bytes for the branching shape, and 3 times for the default |
| A key-homomorphic stream on an elliptic curve | Sound. A body has 154 points. Decoding them and one fixed-base multiplication each took 4.8 ms with P-256, against 0.066 ms for a whole `Peel`. A batch of 20 with 3 children needs 290 ms, in a slot of 200 |
| A key-homomorphic stream from lattices | Not built. By a rough estimate, each leaf needs an explicit key of 0.8 to 3.4 KB, and noise widens the body by a third or more |

## What ideal keys would gain

Both the model and the estimators were patched so that they link only a colluder's own input and outputs. The patches are not kept. Percent named among 1,000 peers, without merge and thinning
except in the simulated default. The model has 30,000 trials, and covers traces only. Each simulation is one run of `one-shot.toml --behavior relay` with 2,000 tips.

| Shape | Keys | Model, `relay` | Model, `selective` | Model, 3 failed bursts | Simulated (upper end) |
|---|---|---|---|---|---|
| `1,1,1,1,1,1,1,1,1,3` | Shared | 0.18 | 0.31 | 0.52 | 0.4 (0.8) |
| | Ideal | 0.20 | 0.33 | 0.44 | 0.4 (0.7) |
| `1,1,1,1,3,1,2,1,1,1` | Shared | 1.07 | 2.65 | 7.3 | 1.0 (1.6) |
| | Ideal | 0.24 | 0.46 | 0.80 | 0.4 (0.7) |
| `3,3,3,3` | Shared | 45 | 69 | 99 | 46 (48) |
| | Ideal | 41 | 65 | 99 | 15 (17) |
| `1,1,1,1,1,1,3` | Shared | 0.64 | 1.52 | 3.8 | |

The patched estimators combine several branches poorly, so the simulated 15% is too low.

## The decision

The cell format stays. Ideal keys gain nothing for the default, and the two sound constructions cost far more than the branching shape gains.
With shared keys, that shape delivers 12% of its trees without a directory. A path of seven layers delivers 11% with a quarter of the relays and half of the exposure.
So the second class of trees, padded headers and thinning by class were not built.

`plan` now searches earlier branches too. With `--p99-unfiltered-s 60 --named 0.05`, its best shape is `1,1,1,1,1,3,1`, which names 6% of the retried tips even among 50,000 members.

## Three tails

`1,1,1,1,1,1,1,3,1,1` with a merge in layer 7 needs no new code. In the model it lowers the withheld releases from 12.6 to 2.4%, for 11% more cells. It names 7.6% instead of 5.6%
of the channels of 22 among 50,000, by a formula that overstates how well colluders link such tails.

| Simulated p99, one run each | Default | Three tails |
|---|---|---|
| `peak` among 2,000, `covert` 52 | 37 s | 20 s |
| `peak` among 2,000, `evade` 0.45 | 42 s | 37 s |
| Droppers among 1,000 while the directory is down | 120 s | 100 s |

That reaches no target for the tail, and would shorten the channels, so the default stays.

`1,1,1,1,1,1,1,1,1,3,1` with a merge in layer 8 would keep the channel limits of 9 and 22 (4.3 and 4.5% named), and withhold 5.2%. It costs 0.2 s and 10% more cells, and was not simulated.
