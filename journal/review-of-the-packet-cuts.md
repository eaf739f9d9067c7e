# Review of notices, proxies, direct writes and the tests that the packet cuts changed

An independent review of fd35794c to f74b8f25. Of the product's code, it examined the four parts below. It also read the reuse of buffers, the table of latest keys,
the checkpoints' cadence and the eviction of replies, without a finding. It did not read the changes to gossip, the trees or the control of overloads.

## Code

| Part | Checked | Found |
|---|---|---|
| [Notices and names](notices-and-names.md) | The signatures and their domains. On five real nodes: the size limit, control characters, a withdrawal, a restored backup and a new signing key. | No forgery, replay or byline on an anonymous tip. A thief's notice outlasted the new key, and `rotate` skipped the check of similar names. Both are fixed. |
| [Proxies](reading-without-udp.md) | Tags, routes, loops, amplification and queues, by reading. | One relay could fill every honest proxy's connection with replies. Fixed. |
| Direct writes and polled commits | 40 shutdowns of ext4 without a flush, during large commits. ramfs, which refuses `O_DIRECT`. A full ext4, Btrfs and tmpfs. | Every synced tip was intact, and the log continued once it had space. The files' format is unchanged. The shutdowns do not model a disk's own cache. |
| The binary stream | Framing, truncation and empty payloads, by reading. | Nothing. |

The [inverted index of languages](beats.md) was reverted, because it read a library's unexported data.

Two small gaps stay. `identify` and `readmit` do not check for similar names. And a proxy can request the reply to a probe's repetition early. By reading, four
colluding proxies can therefore shift a clock by about 1 s instead of 0.75 s.

## Changed tests

Most changes only add a case, a seeded order or `t.Parallel`, or follow a renamed function. These are the others.

| Test | Change | Verdict |
|---|---|---|
| `TestBackfillUsesItsRateAndNoMore` | A gap of 300 s instead of 100 s | **Weaker:** faulty holders could cost 26 s instead of 9 s. It now also bounds that by 15 s. They cost 11 s with each of 30 seeds. |
| `TestSaturatedHostsRefuseSubmissionsOnlyWhileTipsAccumulate` | Replaced by four tests of the busy share | Each case has a successor, and oscillation and liars are new. Refusals may now last 26 to 38 s after the load instead of 8 s, which is the price of the damping. |
| The monitor's tests of the extension and the stride | A gradual fall, and the new signal | The extension now falls within 2 minutes, where it fell at once. That is the design, and the fall has a bound in both directions. |
| `TestOnsetOfCongestionLeavesOnlyDroppersExcluded` | Awaits its precondition for up to 30 s | The assertion is unchanged. |
| `TestExtendedSlotsStaggerTheStripes` | Only at a stride above 1 | It asserts both cases. |
| `TestSchedulingDelayIgnoresOnePause` | Deleted with its function | **The behavior has changed:** one pause now counts as a node's delay for about a second. The monitor bounds the extension that follows, and `TestOnePauseSaturatesNoHost` covers the busy share. |
| `TestCellsForOneChildLeaveInPairs`, `TestAimedFailuresOfASinglePath` | Deleted with their functions | The new order and the skips have tests of their own. |
| The sender's tests of deferrals, series and windows | A longer deferral, one tip in 25, and no skips in one fixture | They follow stricter rules of the product. |
| `TestAbsentTwinIsAvoidedOnlyOnRequest` | 8,000 independent samples | The same bounds. |
| `TestBacklogThatExceedsTheDiskIsCommittedInParts` | A minute before the retention | The same assertions. |
| `countOpenedCells` | Compares candidates with the private key | Equivalent, and its positive control stays. |
| `startWithoutMajority` | Also blocks proxies | Stricter: it checks that the desk is not ready. |
| The warning of an unproven majority, and `TestChangedWatchCountsOnlyBackfilledMatchesOfItsQuery` | A further deadline, and no expected failure | Stricter. |
| `TestDocumentationHasNoDeadLinks` | Accepts links to the journal | The release's check refuses such links in the archive. |
| Timeouts of the end-to-end and conversation tests | Longer | They only end a test that hangs. |
| Most anonymity scenarios | No `allow_pending`, longer drains, several seeds | Stricter. |
| `long-outage`, `long-retries` | 200 and 260 desks instead of 1,000, with 8 and 6 seeds | More samples, and fewer suspects. Neither covers 1,000 desks any more. |
| `quiet`, `aimed-retries` | Half the duration | `quiet` has 6 seeds. `aimed-retries` has half the tips, of which about twice as many are skipped. |
| `long-retries`, `many-retries` | The first allows pending tips, and the second drains for 2,400 s instead of 1,200 s | **Weaker, and not restored:** with the new backoff, 200 bursts take many hours. Of the two, only `many-retries`, with 12, still demands delivery. |

## Second review

Another independent review read the changes of fd35794c to c831b34a in the sender, the relay, gossip, the prober, the monitor, the directories and admission. It ran no simulation of an attack, and found no lost tip or wrong answer.

| Part | Found |
|---|---|
| A short stall counts as a link outage | A tip's work is too little to cause one, and a stalled write stays an outage of the host. A suspension of under 10 s on a busy host does count. |
| Edge rates | **They [broke the audits](edge-rates.md#the-buckets-broke-the-audits).** Fixed. |
| Refusals when trees fail | **A corrupt monitor can cause them on busy hosts, at any load.** The manual now says so. |
| The order of children, and the grace | Nothing. The order depends only on the children, and root cells are only shuffled. |
| Deferred offers and bitmaps | A bitmap within 1 s of its activation is never deferred, so a monitor gains nothing. The choice of the prompt links is a lead. |
| The thinner survey | Nothing. The proof counts its samples, and keeps its own batch sizes. |

The rest is in the [open leads](open-leads.md#from-the-review-of-busy-hosts-edge-rates-and-deferred-offers). These tests changed after f74b8f25, and no scenario did.

| Test | Change | Verdict |
|---|---|---|
| `TestProxyPassesRepliesButCannotChangeThem` | A second probe before the second reply | As strict. The changed reply still reaches the desk, which must reject it. |
| `TestEachNoticeAndWithdrawalIsPostedOnce`, `TestNewNameMustNotLookLikeAnother`, `TestNoticesAndSignedFeeds`, `TestBackfillUsesItsRateAndNoMore` | Further assertions | Stricter. |
| `TestDetectionEqualsTheLibrarys`, `FuzzDetectLanguage` | Deleted with the inverted index | Nothing is left to compare. `TestUnknownLanguageIsNeverRejected` still covers detection, but no fuzz target has a seed with `lang:`. |
| `TestDeskKeepsItsDownloadBudgetAndReportsWhatItSkips` | Concurrent submissions, every 80 ms instead of 60 ms after the last | The same assertions. The load is now three times the budget on any host, where it was up to four times. |
| `checkChannelArrives` | Repeats `send` until it prints `accepted` | **Slightly weaker:** it tolerates any failure of `send`, not only a refusal. A repeat of a stored tip would still fail the count. |
