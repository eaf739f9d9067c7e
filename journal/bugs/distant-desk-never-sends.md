# A desk on a satellite link never sent a tip

**Found by** an independent test of overload and slow links.

**Symptom.** With the slots of 1,000 members and a one-way delay of 300 ms, a desk was ready, stored its tips and warned
of nothing. The relays dropped all of its cells as late.

**Cause.** A cell had to reach its first hop within `slot_ms`, 200 ms, and the node never compared its delay with that.

**Fix.** The new parameter `first_slot_ms` gives senders 500 ms from 1,000 members on. A node whose delay is still too
long for 48 of its last 64 probed relays warns `delay_too_high` and answers busy.

**Test.** `TestDistantDeskSendsOrAnswersBusy`.

**Rejected.** A distant desk could emit early, which costs nobody else anything. But it would then miss a round that
others catch after a retry or an acceptance, so its channels would show that their sender is distant.

**Cost.** Every anonymous tip takes 0.3 s longer. The roster field is critical, so a node of the previous release warns
`upgrade_required` once the operator publishes it.
