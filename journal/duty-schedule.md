# Even relay duty, and skipping absent relays

## Even duty

The busiest relay may carry twice the mean over a minute. With batches of 128, a relay is on duty in only 16% of rounds,
so a fresh permutation for each round gives a binomial tail. Keeping one permutation for 64 rounds and turning it by the
golden ratio visits every pool at a nearly exact rate. It costs no anonymity: pools are public either way, and the sender's
draw within a pool is private and uniform.

| `peak.toml` with 3,000 peers, 60 s of 60 broadcasts/s from uniform senders | Busiest relay over mean |
|---|---|
| A new permutation every round | 2.25 |
| Golden-ratio rotation | 1.45 |

## The availability bitmap

| The same run | Submit to 99%: p50 | p99 |
|---|---|---|
| No directory | 6.45 s | 35.3 s |
| Directory | 5.72 s | 17.6 s |

- **The bitmap steers sampling and does not define the pools.** If it did, a node with an older bitmap would reject valid
  cells, and every change would need an activation round. The batch size comes out right anyway, because absent senders
  and absent relays are about the same share.
- **A global limit on absent relays is no defense.** Pools are public, and the first four layers are a tenth of the
  relays. A corrupt directory could mark exactly their honest members absent, stay under any plausible global limit, and
  hand those rounds' trees to colluders. So each sender audits 48 members of each pool, and ignores the bitmap for a pool
  that is over a quarter absent.
- **The directory is a roster member,** not a separate kind of server. It needs no second transport, key type or
  simulator model, and its bitmap enters gossip where it is signed.

## Who may dial whom

Outbound neighbors were first drawn from the whole roster, and a relay refused links beyond 64. A review showed that 20%
of members opening 256 links each would fill every honest relay. Honest dials would then succeed only at colluders, and
still count as a uniform sample for acceptance. Evicting at the limit would let colluders churn honest links instead. Now
the roster's seed gives each member 32 candidates, which the relay can verify. The cost is that the candidate graph is
public; which 8 of the 32 are in use is not. Four guest links remain for members whose roster is out of date.
