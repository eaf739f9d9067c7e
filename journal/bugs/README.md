# Bugs

Each entry has a bug's cause, its fix and its test. The [known issues](../../docs/known-issues.md) list those that are open.
Many entries concern [the voting design](../why-voting-failed.md), whose code is gone.

- [A sender failed its tips while it left an abandoned branch](abandoned-branch-fails-tips.md)
- [A position of an abandoned branch hid a channel gap](abandoned-position-hides-channel-gap.md)
- [The tips of another lineage's checkpoint were not pooled again](abandoned-tips-are-not-pooled.md)
- [A tip that became final after its channel's closure kept its ID and tag on disk](acceptance-after-closure-keeps-tag.md)
- [An acceptance was reported after the history had passed the tip](acceptance-after-the-history.md)
- [A broadcast was accepted before returning nodes could skip its predecessor](acceptance-before-predecessor-skip.md)
- [A 201 during a clean stop was never erased](acceptance-during-stop-not-erased.md)
- [The log's access times marked a correction's author, and dated searches](access-times-mark-author.md)
- [The backup that `rotate directory` asked for could not reach the network](advised-backup-cannot-connect.md)
- [Eight colluding neighbors could fake the spread of a tip](all-neighbors-collude.md)
- [The correction of a public tip left with its desk's anonymous tips, and named their sender](amendment-shows-end-of-hold.md)
- [The leak budget undercounted answers and amendments](amendments-go-uncharged.md)
- [A tip's amendments could show its desk's tree rate](amendments-show-tree-rate.md)
- [One neighbor could make a node strict without any message](announcements-cause-strict-mode.md)
- [Any violation passed for an open bug](any-violation-passes-for-open-bug.md)
- [`appoint` failed on a busy machine after one missed call](appoint-fails-on-one-missed-call.md)
- [`appoint` just after a restart of all relays voided the whole history](appointment-after-a-restart-voids-history.md)
- [During a pending roster, `appoint` did not say until when the service must run](appointment-omits-grant-time.md)
- [An appointment could pause acceptance for just over 3 s](appointment-pauses-acceptance.md)
- [The pattern of arrivals names a retried single tip](arrival-pattern-names-retried-tip.md)
- [The backlog of a full disk kept it full](backlog-keeps-disk-full.md)
- [A backlog on thin, lossy uplinks takes over 30 s to be accepted](backlog-on-lossy-uplinks.md)
- [Deleting the nonce file did not protect a copy from before the upgrade](backup-before-upgrade-reuses-sequence.md)
- [The advised backup restored a pin without its retraction](backup-drops-retraction-of-pin.md)
- [A backup kept the confirmation of `recover --no-network`](backup-keeps-no-network-flag.md)
- [A backup from during a recovery made `recover` adopt a thief's roster](backup-keeps-skipped-serial.md)
- [A backup with a pending roster could not be recovered until its activation](backup-lacks-roster-in-force.md)
- [`backup` omitted the directory node's key if `key_file` was set](backup-omits-moved-key.md)
- [After a backward step of hours, a desk never caught up](backward-step-blocks-catch-up.md)
- [A backward step of a minute gave every node a gap](backward-step-causes-false-gap.md)
- [One bad sector in the newest file of checkpoints made a desk refuse all tips](bad-checkpoint-sector-stops-desk.md)
- [One bad page of a key file withheld new tips](bad-key-page-stops-delivery.md)
- [One bad sector in the outbox cost a desk its pending tips](bad-page-of-outbox-prevents-start.md)
- [One bad sector in the watermark hid every later loss of the log](bad-watermark-hides-erasures.md)
- [No command let a member relay that was invited with `--no-relay`](barred-desk-never-relays.md)
- [The comparison with GossipSub counted half of the deliveries](benchmark-counts-half.md)
- [One member kept a node's tips pending](blocked-decline-stops-acceptance.md)
- [A failed service did not exit while its log was blocked](blocked-log-prevents-exit.md)
- [A stalled reader of standard error stopped a node](blocked-log-stops-node.md)
- [A tip behind a `blocked` gap can expire undelivered](blocked-tip-never-arrives.md)
- [The steps after a break-in stalled if the thief had revoked one of four directories](break-in-blocks-readmission.md)
- [The steps after a break-in stranded every desk if the thief had replaced all relays](break-in-strands-readmitted-desks.md)
- [A desk with a download budget called an incomplete log complete](budget-hides-catching-up.md)
- [Without directories, a desk with a download budget called its incomplete log complete](budget-omits-tips-without-directories.md)
- [After one burst, a load of 80% stayed rationed](burst-lowers-threshold.md)
- [Limit: a busy desk is named above 5%](busy-desk-is-named.md)
- [A busy host failed the relay test](busy-host-fails-relay-test.md)
- [Hidden canaries caused a false retention gap](canaries-cause-false-gap.md)
- [A retention gap counted canaries as deleted tips](canaries-count-as-deleted-tips.md)
- [The test of cancellations failed on a loaded machine](cancellation-test-races-its-queue.md)
- [After a cancelled rotation, a transient error left a member "revoked" for good](cancelled-key-hangs-node.md)
- [A capped copy count kept the channel limit of more copies](capped-copies-keep-channel-limit.md)
- [After a catch-up, the inbox listed the newest tip below older ones](catch-up-buries-newest-tip.md)
- [A desk with 10 Mbit/s never caught up at peak](catch-up-never-ends.md)
- [A catch-up that filled a small disk kept it full](catch-up-outruns-reserve.md)
- [`revoke` exited with 0 in a minority while the directory node was catching up](catching-up-hides-minority.md)
- [A minority released its roster to new relays while the directory node was catching up](catching-up-releases-roster.md)
- [Long chained channels "broke" P5](chained-channel-false-violation.md)
- [A changed watch counted the backfilled matches of its earlier query](changed-watch-counts-old-backfill.md)
- [Each tip of a channel could spend the channel's whole budget of amendments](channel-budget-is-spent-twice.md)
- [The status after a start showed a colleague's open channel](channel-check-shows-open-channel.md)
- [After 32,768 channel gaps, a desk stopped delivering](channel-gap-limit-blocks-node.md)
- [The list of channels showed changes that a failed write could undo](channel-list-shows-unstored-changes.md)
- [Colluders named 9% of default channels](channel-senders-named.md)
- [A channel's queued tips showed their desk's tree rate](channel-shows-tree-rate.md)
- [`check` measured anonymity from a part of the colluders](check-accepts-partial-records.md)
- [`check` and `plan` ignored the first signal](check-ignores-interrupt.md)
- [`check` ignored a host's records after a missing file](check-ignores-missing-start.md)
- [Overlapping outside faults gave a false violation](check-overlapping-faults.md)
- [Four excuses of the checker hid violations](checker-excuses-hide-violations.md)
- [The checker gave a returning desk the whole drain](checker-excuses-late-catch-up.md)
- [The checker excused the fork that a wrong quorum allows](checker-excuses-wrong-quorum.md)
- [Thirty messages a second made all nodes refuse tips](chosen-ids-fake-overload.md)
- [A clean stop could store a tip as cancellable after it had left](clean-stop-stores-outdated-outbox.md)
- [The Go client could not use a proxy that closes each connection](client-refuses-closing-proxy.md)
- [The fault tests' clock patch could crash a process](clock-patch-crashes-test-process.md)
- [After a backward step of the clock, a stamped repeat was denied or sent twice](clock-step-defeats-stamp.md)
- [A step of a new desk's clock delayed its start](clock-step-delays-new-key.md)
- [`DELETE` answered `pending_count: 0` while the whole channel was pending](close-reports-no-pending-after-restart.md)
- [Closing a channel left its tag in the outbox](closed-channel-tag-stays-on-disk.md)
- [Closing the connection cancelled a broadcast in large networks](closed-connection-cancels-broadcast.md)
- [After a restart, an ended feed took the anonymous queue and trees](closed-feed-blocks-tips-after-restart.md)
- [A neighbor that closed each link kept a withheld roster in force](closed-links-keep-withheld-roster.md)
- [After a restart, closing an exhausted channel left its tag on the disk](closure-after-restart-keeps-tag.md)
- [On a full disk, a feed with many pending tips could not be closed](closure-exceeds-erasure-reserve.md)
- [A closure reported a key as erased that a pending tip still held](closure-keeps-renewal-key.md)
- [A repeated request was answered from a change that was never stored](closure-reported-before-write.md)
- [Colluders among five relays could name a desk's cause, and clones went unnoticed](colluders-choose-diagnosis.md)
- [Colluding neighbors could keep a budgeted desk from retrying its tip](colluders-hold-declined-tip.md)
- [Open: colluders can end channels early](colluders-shorten-channels.md)
- [No checker looked at the colluders' own tips](colluders-tips-go-unchecked.md)
- [The comparison gave up on tips in three cases](comparison-drops-tips.md)
- [A desk that had every tip got a gap and lost its channels](complete-log-gets-gap-and-loses-channel.md)
- [A later copy hid the notification of a distinct match](copy-hides-notification.md)
- [A correction overtook its deferred tip, and named the desk that had just returned](correction-overtakes-deferred-tip.md)
- [A corrupt leader could omit tips for ever](corrupt-leader-evades-suspicion.md)
- [Open: A corrupt leader can stop the chain until the next epoch](corrupt-leader-splits-logs.md)
- [Partly open: a corrupt monitor could prolong or mark a channel, and keeps its role](corrupt-monitor-prolongs-channels.md)
- [Roster updates aligned all cover windows](cover-windows-synchronized.md)
- [The CPU metric showed which desk had sent a tip, and when](cpu-metric-records-send.md)
- [Accepted IDs outlasted their erasure](crash-after-acceptance-keeps-id.md)
- [After a crash, the reserve had no room for the last amendments](crash-leaves-amendments-uncounted.md)
- [A crash lost the charge of a channel's last window](crash-loses-charges.md)
- [A crash during a write on a full disk lost the erasure's reserve](crash-loses-erasure-reserve.md)
- [After a crash, a tip that was waiting at its desk could not be cancelled](crash-prevents-cancellation.md)
- [A crash with an immediate restart ended active anonymous channels](crash-restart-ends-channel.md)
- [A cut-off relay forwarded a cell twice](cut-off-relay-forwards-replays.md)
- [A damaged chunk of the archive stopped all readers, and nothing reported it](damaged-archive-stops-readers-silently.md)
- [A damaged claim refused a valid invitation, and was never reported](damaged-claim-is-silent.md)
- [One changed bit in `directory.db` exhausted the node's memory](damaged-directory-page-exhausts-memory.md)
- [A damaged last commit was truncated as a torn tail](damaged-last-commit-is-truncated.md)
- [One bad sector in the manifest cost a desk its whole inbox](damaged-manifest-prevents-start.md)
- [A damaged mirror of a key file was never replaced](damaged-mirror-is-kept.md)
- [The search after a start skipped a damaged record](damaged-record-reuses-sequence.md)
- [`backup` copied a damaged `roster.bin`](damaged-roster-spoils-backups.md)
- [A tip that few neighbors had delivered was declined without a gap](decline-with-few-holders-leaves-no-gap.md)
- [A successor's repeats delayed its failed predecessor by 95 s](declined-successor-delays-resend.md)
- [A tip that the neighbors had only declined was erased](declined-tip-is-erased-and-blocks-feed.md)
- [A tip that was declined after an earlier time gap left no gap](declined-tip-leaves-no-gap.md)
- [A desk with a download budget kept its tips pending after a gap](declined-tip-stays-pending-after-gap.md)
- [A deferred tip expired unsent at a desk that ran only briefly](deferred-tip-expires-unsent.md)
- [A second `rotate` and `join` shut a desk out for a whole activation delay](desk-rotated-twice.md)
- [A desk that was off while all its relays replaced their keys never reconnected](desk-stranded-by-key-rotations.md)
- [Open: a tip whose record and index entry are both destroyed can be delivered again](destroyed-entry-is-delivered-again.md)
- [A tip could be delivered twice once every copy of its key was destroyed](destroyed-keys-duplicate-tips.md)
- [`devnet` overwrote a real network's `operator.key`](devnet-overwrites-operator-key.md)
- [`revoke` blamed a firewall just after new relays had taken over](diagnosis-outlasts-its-roster.md)
- [While a small network's directories were down, a tip could take over a minute](directory-loss-delays-tips.md)
- [A relay is excluded at 45% inbound UDP loss at the directory](directory-loss-excludes-relay.md)
- [A directory that restarted with a fast clock postdated its log for good](directory-postdates-its-log.md)
- [A second `rotate directory` destroyed the published key](directory-rotated-twice.md)
- [Stopping the service just after `rotate directory` cut the operator off](directory-rotation-interrupted.md)
- [A directory that could not report was shown as `live`](directory-that-cannot-report-is-live.md)
- [A restart just after an epoch without history held tips for up to an hour](discarded-history-prolongs-hold.md)
- [A tip that awaited a stalled disk left as the stall ended](disk-stall-defers-nothing.md)
- [A desk on a satellite link never sent a tip](distant-desk-never-sends.md)
- [Open: distant relays miss their slots](distant-relays-miss-slots.md)
- [One slow relay made `appoint` skip the handover](distant-relay-defeats-handover.md)
- [After the only directory was rolled back, every `appoint` failed](diverged-index-blocks-appoint.md)
- [The documented way to mark a restored snapshot did nothing](documented-stamp-reset-is-ignored.md)
- [A gap took its append time from a doubtful network time](doubtful-time-dates-gap.md)
- [An interrupted `join` of the second release could not be repeated after the upgrade](draft-lost-in-upgrade.md)
- [Open: tips take minutes if colluders drop while no directory monitors](droppers-delay-tips-without-a-monitor.md)
- [Restoring an earlier `api_token` revived its named tokens](earlier-api-token-revives-tokens.md)
- [After network time had stepped back, delivered tips were reported as failed](earlier-gap-fails-tips-after-step.md)
- [The upgrade test failed on a busy host](earlier-release-measures-upload-once.md)
- [A snapshot of an earlier release revived a cancelled invitation](earlier-snapshot-lacks-stamp.md)
- [Desks missed tips if the operator's node upgraded long before most relays](early-importer-misses-tips.md)
- [A gap ended at the first removal of a long TCP outage](early-proof-shortens-gap.md)
- [A snapshot from before the first roster passed for a new network](early-snapshot-refuses-members.md)
- [After a snapshot from before the first roster, used invitations admitted again](early-snapshot-reuses-invitations.md)
- ["Edit again" left a confirmed tip in the draft](edit-again-keeps-confirmed-tip.md)
- [An empty head of an abandoned branch blocked the other branch's checkpoints](empty-head-blocks-checkpoints.md)
- [An empty `--idempotency-key` turned idempotency off](empty-key-duplicates-send.md)
- [`forward --match ''` posted every tip](empty-match-forwards-everything.md)
- [One neighbor's endless listing kept a desk that had lost its log from becoming ready](endless-listing-blocks-desk.md)
- [The web inbox's reads could be replayed after a restart](envelope-read-is-replayed.md)
- [An epoch started after heights that had no quorum](epoch-after-an-unsigned-height.md)
- [An epoch below the nodes' floor reordered a channel and left tips pending](epoch-below-the-floor.md)
- [A node that was changing its epoch counted as current with an old head](epoch-change-takes-heads-for-useless.md)
- [An epoch needed a checkpoint that only colluders held](epoch-needs-withheld-checkpoint.md)
- [`appoint` right after `recover` stopped the service](epoch-undoes-recovery.md)
- [Desks disagreed on two corrections with the same revision](equal-revisions-divide-desks.md)
- [A failback silently undid a published revocation](equal-serial-undoes-revocation.md)
- [Relays that lost `data_dir` returned to their first roster and formed a second network](erased-relays-fork-network.md)
- [After a flood without a quorum, a stored tip could never be listed](evicted-early-key-strands-tip.md)
- [Open: an import can invite a desk that was invited and revoked since the backup](evicted-revocation-permits-invitation.md)
- [Wrong exclusions stopped a network of six relays](exclusions-stop-small-network.md)
- [An ended channel's name was silently freed](exhausted-name-is-forgotten.md)
- [An exhausted name opened a new channel after 4,096 other names](exhausted-name-silently-reopens.md)
- [An expected failure counted as the test of a mechanism](expected-failure-kills-mutant.md)
- [Two lying neighbors gave a complete log a gap](expired-keys-cause-time-gap.md)
- [The files of expired logins stayed on disk](expired-sessions-stay-on-disk.md)
- [A request that got `submission_expired` could be stored after a crash and a clock step](expired-stamp-is-stored-after-step.md)
- [An expired version of a predecessor kept a returning desk from an accepted tip](expired-version-blocks-channel.md)
- [A desk with the renewed version of a tip got a gap for the expired one](expired-version-gives-needless-gap.md)
- [After a stop of 30 hours, nodes with equal logs got a gap and lost their channels](expiry-claim-gives-complete-logs-a-gap.md)
- [Tips that expired during a catch-up left no gap](expiry-during-catch-up-leaves-no-gap.md)
- [The lab ignored six explicit settings](explicit-settings-are-ignored.md)
- [`recover` after a failback left the registry unusable](failback-duplicates-key.md)
- [After a failback, `revoke` shut out another desk](failback-misnames-member.md)
- [Failed tips of an unlimited channel starved one-shot tips](failed-anonymous-tips-starve-others.md)
- [`--failed-bursts` did nothing to channels among 1,000 peers](failed-bursts-ignored-for-windows.md)
- [`--failed-bursts` forced no retry of a window](failed-bursts-spare-channels.md)
- [On a full disk, commands failed but their change was stored](failed-command-is-stored.md)
- [One failed directory sync stopped a node, but only if it was sending](failed-directory-sync-stops-sender.md)
- [A failed read of a key file delivered tips twice](failed-key-read-duplicates-tips.md)
- [Failed broadcasts took all trees](failed-predecessors-block-feed.md)
- [Failed reads raised no `log_unreadable`](failed-read-raises-no-warning.md)
- [A renewed tip that failed blocked its channel for a day](failed-renewal-loses-successor.md)
- [One failed sync on a full disk freed the outbox's reserve](failed-sync-frees-outbox-reserve.md)
- [The Go client classified a delivered tip as not sent](failed-tip-reported-as-not-sent.md)
- [A tip that had left could be cancelled after failed writes and a crash](failed-write-permits-false-cancellation.md)
- [Directories that signed nothing were shown as `live`](failing-directory-shown-live.md)
- [A fake load let a series of single tips name its desk](fake-load-links-single-tips.md)
- [Two liars in a large outage gave running relays false gaps](false-claims-cause-time-gap.md)
- [Neighbors that claimed a higher head kept a desk busy](false-heights-keep-desk-busy.md)
- [Near the fault bound, nodes lost their majority by chance](false-loss-of-majority-defers-tips.md)
- [One start with a fast clock blocked all revocations for hours](fast-clock-blocks-revocations.md)
- [A desk's fast clock dated its log in the future](fast-clock-dates-log-in-future.md)
- [`set` accepted a `fault_bound` that the protocol cannot keep](fault-bound-above-acceptance-limit.md)
- [The fault tests' checker passed a forged delivery](fault-tests-pass-forged-delivery.md)
- [After one outage, feeds at a third of the capacity kept the network rationed](feed-backlog-keeps-network-strict.md)
- [One burst of honest feeds started the rationing again and again](feed-backlog-renews-rationing.md)
- [Two bursts of feeds stopped the whole network](feed-bursts-deadlock-network.md)
- [A pending feed took the tokens of anonymous tips](feed-takes-tokens-from-tips.md)
- [After one period of rationing, feeds below the threshold were refused without end](feeds-stay-throttled-below-threshold.md)
- [A desk that was cut off spread a roster whose new relays could not start](fetched-roster-stalls-network.md)
- [After a pause, feeds at 80% of the limit were refused](first-feed-rate-refuses-a-steady-load.md)
- [A desk dropped most of its first stock of tokens after an outage](first-stock-dropped-after-outage.md)
- [Two tests that failed by chance](flaky-tests.md)
- [In a flood, a node with one honest neighbor got tips 2 minutes late](flood-delays-tips-with-one-holder.md)
- [After a discarded history, a flood was not rationed, and kept desks with a download budget backlogged](flood-keeps-budget-desk-backlogged.md)
- [A flood kept a stored public tip pending](flood-keeps-public-tip-pending.md)
- [A flood made the audits take honest relays for colluders](flood-raises-audit-level.md)
- [The floor passed a tip as soon as it was replicated](floor-passes-tip-at-replication.md)
- [The floor passed a tip before its history had ended](floor-passes-within-the-history.md)
- [`Follow` hung on a stalled stream](follow-hangs-on-stalled-stream.md)
- [`Follow` repeated a request that could never succeed](follow-hides-request-errors.md)
- [A nonce file of another user made every write of the outbox fail](foreign-nonce-file-blocks-outbox.md)
- [One forger gave readers a false gap every 5 s](forged-orphans-cause-time-gaps.md)
- [A page from another holder of the node's port gets the inbox's login and tips](forged-page-gets-inbox-tip.md)
- [Replaced directories continued their epoch after a loss of most disks, and a tip was lost without a gap](forgotten-epoch-hides-loss.md)
- [After 3 minutes with a wrong date, nodes dropped all new tips](forgotten-hours-drop-new-tips.md)
- [A node that missed heights missed a fork](fork-across-missing-heights.md)
- [An outdated copy admitted a desk whose invitation was revoked](fork-admits-revoked-invitation.md)
- [A fork within one epoch lost a tip without a gap](fork-loses-tip-without-a-gap.md)
- [The first epoch's directory could go on signing bitmaps alone](former-single-directory-signs-alone.md)
- [The documented skip did not pass a `reset` gap](forward-cannot-skip-reset.md)
- [`forward` ignored a `Host` header](forward-drops-host-header.md)
- [`forward --from-end` posted the whole log of a node that was waiting for its key](forward-from-end-posts-whole-log.md)
- [`forward` ignored a date in `Retry-After`](forward-ignores-retry-date.md)
- [`forward` logged the webhook's secret path](forward-logs-url-secret.md)
- [`forward` repeated its request on a dead HTTP/2 connection](forward-reuses-dead-connection.md)
- [`forward` replaced a correction by its tip](forward-undoes-correction.md)
- [A flood of frames took memory](frame-flood-grows-memory.md)
- [Framed relays stayed excluded from a small network](framed-relays-stay-excluded.md)
- [Framing keeps tips pending in a very small network](framing-keeps-tips-pending.md)
- [A damaged free list made a successful command erase desks](free-list-destroys-records.md)
- [A fresh, delivered tip was reported as failed](fresh-tip-fails-after-restart.md)
- [A full Btrfs prevented the erasure of an accepted tip](full-btrfs-prevents-erasure.md)
- [Tips that had waited for a full disk were removed before anyone could read them](full-disk-backlog-expires-unread.md)
- [A full disk delayed an acceptance until the history had passed the tip](full-disk-delays-acceptance-past-history.md)
- [On a nearly full disk, an accepted tip stayed in the outbox](full-disk-keeps-accepted-tip.md)
- [On a full disk, a pinned tip lost its retraction](full-disk-loses-retraction-of-pin.md)
- [A desk blamed its firewall for the relays' full disks](full-disks-reported-as-udp-blocked.md)
- [Partly open: a tip failed undelivered because its sender had missed checkpoints](gap-fails-undelivered-tip.md)
- [A desk with a recent gap delivered nothing while the directories were down](gap-stops-delivery-without-directories.md)
- [The documented Go package could not be used](go-package-cannot-be-fetched.md)
- [A wrong date at half of the running relays expired all pending tips](half-of-clocks-expire-tips.md)
- [Losing exactly half of the logs gave no gap and a long stall](half-of-logs-lost-without-gap.md)
- [A hanging write of `directory.db` froze the whole node](hanging-directory-write-freezes-node.md)
- [A leader whose disk hung paused acceptance for 6 s](hanging-leader-pauses-acceptance.md)
- [While syncs hung, one login blocked every page of the inbox](hanging-login-blocks-inbox.md)
- [A hanging write of the outbox raised no warning](hanging-outbox-raises-no-warning.md)
- [A desk whose disk hung was ready without a warning](hanging-sync-raises-no-warning.md)
- [A minority accepted a tip while most disks hung](hanging-syncs-lose-accepted-tip.md)
- [The fault tests cut only the TCP of a desk that does not relay](harness-passes-datagrams-of-desks.md)
- [The inbox's hidden field kept a channel's name](hidden-field-keeps-channel-name.md)
- [A thread that was hidden for a minute got no new parts](hidden-thread-gets-no-parts.md)
- [Open: hourly retries show again and again that their sender is online](hourly-retries-show-uptime.md)
- [`identify` dropped the new key of a recovered member](identify-cancels-rotation.md)
- [`identify` revoked a member whose first invitation had been cancelled](identify-revokes-readmitted-desk.md)
- [A channel gap can name a tip that the reader has](idle-channel-gets-needless-gap.md)
- [Channels ended for outages and gaps that they never had](immediate-restart-ends-channel.md)
- [A repeated import ignored a corrected `relay`, `email` or `domain`](import-ignores-corrections.md)
- [After a restoration, an import invited a desk that was revoked before it had joined](import-invites-revoked-invitee.md)
- [After `recover`, an import could not set the backup's failure domain](import-keeps-adopted-domain.md)
- [An import ignored `Relay?`, and invited a repeated header](import-misses-header-variants.md)
- [`invite --csv` took a data row for the header](import-takes-row-for-header.md)
- [`invite --csv` took a title or a data cell for the header](import-takes-wrong-header.md)
- [With few relays, surplus desks got no link](inbound-limit-starves-desks.md)
- [The inbox could not cancel an unsent tip that had a correction](inbox-cannot-cancel-amended-tip.md)
- [The inbox said "Not sent" for a delivered tip](inbox-denies-delivered-tip.md)
- [The inbox said "No tips yet" although it had muted ones](inbox-denies-muted-tips.md)
- [A closed dialog hid a failure, or denied a sent answer](inbox-dialog-loses-outcome.md)
- [Open: the inbox can exceed a tip's limit, and repeat a revision](inbox-discards-secret-counts.md)
- [The inbox discarded an answer's draft, and the text of a failed amendment](inbox-discards-texts-of-replies.md)
- [A double click erased a secret, cancelled a tip or skipped a confirmation](inbox-double-click-hits-other-control.md)
- ["Edit again" put a tip into whichever channel was selected](inbox-edit-again-changes-channel.md)
- ["Edit again" destroyed an unsent tip](inbox-edit-again-loses-tip.md)
- [A reload gave a tab of the inbox another token's rights](inbox-file-shares-rights.md)
- [The inbox did not mark a watch's new matches, and had no way back from older pages](inbox-lacks-position-among-matches.md)
- [The tab kept sent tips' IDs and closed channels' names](inbox-lists-sent-requests.md)
- [The inbox lost the Cancel button, and kept a cancelled tip's secret](inbox-loses-cancel-button.md)
- [The inbox miscounted tips that it had not shown](inbox-miscounts-unshown-tips.md)
- [The inbox erased a pin's only copy without asking, and missed pins](inbox-mishandles-pins.md)
- [A hidden tab announced no gap](inbox-misses-gap-in-background.md)
- [The inbox missed and overwrote notices of gaps](inbox-misses-gap-notices.md)
- [An unmute or a banner moved the text in the inbox](inbox-moves-read-text.md)
- [The wrong channel was muted](inbox-mutes-wrong-channel.md)
- [The inbox did not start in a browser that blocks site data](inbox-needs-site-data.md)
- [A tip from the web inbox took no correction or answer after retention](inbox-omits-count-of-new-secret.md)
- [A gap replaced the notice of an earlier one](inbox-overwrites-gap-notice.md)
- [Sending again after "Outcome unknown" delivered twice](inbox-resend-duplicates-tip.md)
- [The inbox published a retraction with the secret of a question](inbox-retracts-with-question-secret.md)
- [The inbox retracted the wrong tip, or none](inbox-retracts-with-wrong-secret.md)
- [A tip entered a channel that its user had not chosen](inbox-sends-in-other-channel.md)
- [The inbox's screen differed from what had happened](inbox-shows-false-outcomes.md)
- [The empty form gave a sent tip back](inbox-undo-restores-sent-tip.md)
- [Six visible inbox windows hung sending](inbox-windows-exhaust-connections.md)
- [`catching_up` was false while the log was incomplete](incomplete-log-reported-as-complete.md)
- [The directories' index grew forever](index-grows-forever.md)
- [The search index could lose one tip of a channel](index-loses-highest-posting.md)
- [An interrupted transfer of the index started again](index-transfer-restarts.md)
- [A refused `init` made a restored backup revive its cancelled invitations](init-hides-restoration.md)
- [`operator init` replaced an existing operator key](init-overwrites-operator-key.md)
- [Keys of inline faults were not validated](inline-fault-keys-are-ignored.md)
- [Sequential inode numbers counted a desk's submissions](inode-numbers-count-submissions.md)
- [Two schedules of a feed failed in some runs](intermittent-feed-failures.md)
- [An outage during a catch-up buried the tips from that outage](interrupted-catch-up-buries-tips.md)
- [An interrupted `directories replace` could not be repeated](interrupted-replacement-cannot-repeat.md)
- [An interrupted `tail` could leave half a line](interrupted-tail-cuts-line.md)
- [Invented keys used up a node's reads and its rate for recoveries](invented-keys-slow-recovery.md)
- [An issuer that served only a few desks narrowed down the senders](issuer-favors-few-desks.md)
- [A join just after `rotate-signing-key` failed](join-meets-retired-certificate.md)
- [Relays that had just joined claimed a removal that was no loss](joined-relays-claim-false-removal.md)
- [The warning for invisible characters missed joiners, and found flags](joiners-hide-marks.md)
- [A burst of joins delayed a revocation by minutes](joins-block-revocation.md)
- [Relays that joined during an upgrade formed a second network](joins-during-upgrade-lose-tips.md)
- [The previous holder of the node's port could get the inbox's tips](kept-connection-gets-inbox-tip.md)
- [Most kept fault schedules no longer tested their fix](kept-schedules-drift.md)
- [After a key change by gossip, losing `data_dir` stopped a member for good](key-change-leaves-old-roster-file.md)
- [A revoked login was valid again after a key change](key-change-revives-login.md)
- [A damaged key file kept retention from freeing a full disk](key-repair-blocks-retention.md)
- [Nodes dropped the keys of tips that were still above the floor](keys-expire-above-the-floor.md)
- [A new network never became ready if most desks started just after its first roster](large-first-batch-stalls-network.md)
- [A minority of nearly half whose TCP links were reset accepted tips](large-tcp-minority-loses-tips.md)
- [A late acceptance awaited a fresh checkpoint](late-acceptance-awaits-a-fresh-head.md)
- [A minority reports an acceptance long after the cut](late-acceptance-in-a-minority.md)
- [Partly open: colluders could test a suspect by delaying its acceptance](late-acceptance-tests-suspect.md)
- [Tips took minutes while congestion made many cells late](late-cells-stall-trees.md)
- [Undo restored a sent tip after a late confirmation](late-confirmation-keeps-undo-history.md)
- [Accepted tips arrived late after all clocks had stepped back](late-delivery-after-a-step-back.md)
- [An epoch that arrived after the history voided accepted tips without a gap](late-epoch-voids-accepted-tips.md)
- [Feeds that resumed late kept the network rationed](late-feeds-keep-network-strict.md)
- [Open: a returning sender reports an old tip that a returning reader gets over 30 s later](late-report-outruns-catch-up.md)
- [Partly open: a roster that arrived after a restart split network time](late-roster-splits-network-time.md)
- [A late second use of a login link revoked nothing](late-second-use-keeps-login.md)
- [An accepted tip is late after rolled-back directories fork the chain](late-tip-after-fork.md)
- [A late tip expired during an absence, without a gap](late-tip-expires-without-gap.md)
- [Each lookup postponed the erasure of earlier acceptances](later-lookup-postpones-erasure.md)
- [A corrupt leader spent an honest tip's token](leader-spends-honest-token.md)
- [Among 50,000 desks, leaves shed the tips of a shared cell in an idle network](leaves-shed-shared-cell.md)
- [A list in capital letters invited revoked desks again](letter-case-reinvites-revoked-desk.md)
- [Liars kept a restarted desk not ready for 40 s](liars-keep-desk-not-ready.md)
- [Liars made senders spend their tokens without a flood](liars-make-senders-spend-tokens.md)
- [With one silent directory and a round trip of 350 ms, no roster was published](link-delay-blocks-revocation.md)
- [A linked record directory could not be read](linked-record-directory.md)
- [On a slow disk, concurrent listings never ended](listings-evict-each-other.md)
- [A copy during a removal by retention repeated tips under a valid cursor](live-backup-loses-keys.md)
- [A restored copy of a running desk could reject every cursor](live-backup-rejects-earlier-cursor.md)
- [A restored copy of a running desk delivered a channel as 4, 1, 2, 3](live-backup-reorders-channel.md)
- [After a backup of a running desk was restored, a stored cursor repeated tips](live-backup-repeats-tips.md)
- [A desk with 1.6 times the network's traffic never caught up](live-orphans-starve-catch-up.md)
- [A failed lock made commands call an intact registry damaged](lock-error-reported-as-damage.md)
- [An outdated copy with 16 to 32 more revoking rosters undid a revocation](long-fork-undoes-revocation.md)
- [A round trip over 1 s was reported as a firewall](long-round-trip-reported-as-udp-blocked.md)
- [Long round trips made desks warn of too few relays](long-round-trips-warn-of-minority.md)
- [A watermark with trailing bytes hid every later erasure](long-watermark-stays-damaged.md)
- [A relay with a lost host's longer roster could not return with a new key](longer-lost-roster-blocks-new-key.md)
- [A relay with a lost host's longer roster ignored all updates](longer-lost-roster-strands-relay.md)
- [`send` gave up on an accepted tip](lost-acceptance-becomes-unknown.md)
- [Partly open: a tip left just after an outage that had lost only its desk's cells](lost-cells-skip-deferral.md)
- [A restart could change the order under an open search](lost-history-reorders-search.md)
- [Relays that only lost their neighbors caused a needless gap](lost-links-cause-a-gap.md)
- [Relays that had lost their logs never became ready](lost-logs-block-the-gap-vote.md)
- [Open: nothing records the tips of an epoch that no disk has](lost-record-of-epoch-hides-loss.md)
- [A tip whose two repeats were lost stayed pending for good](lost-repeats-strand-tip.md)
- [Lost reports counted as failed hops](lost-reports-lower-hop-success.md)
- [After a lost response, the next correction could repeat a revision](lost-response-repeats-revision.md)
- [A snapshot without a valid roster undid a revocation](lost-roster-confirms-snapshot.md)
- [A roster that nobody could supply stopped every desk that had heard of it](lost-roster-stalls-desks.md)
- [`forward --watch '*'` discarded the matches of lost watches](lost-watches-silence-forward.md)
- [At a low issue rate, some members got no token](low-issue-rate-starves-members.md)
- [A quorum of liars made a returning node skip history](lying-quorum-skips-history.md)
- [Open: a snapshot of a whole desk can reuse a sequence if a new epoch voids its first use](machine-snapshot-reuses-sequence.md)
- [Partly open: recorded cells could be replayed after a majority's time steps back](majority-step-allows-replays.md)
- [A repeated marker could link an answer to a correction](markers-repeat.md)
- [`matrix` hid broken promises](matrix-hides-violations.md)
- [Open: an image of the service's memory can undo a revocation](memory-image-undoes-revocation.md)
- [A merge damaged the registry if both copies had admitted one key](merge-damages-registry.md)
- [A merge dropped a revocation if the restored host had given the desk a new key](merge-drops-revocation-after-new-key.md)
- [A key whose revocation was merged became a member again](merge-keeps-revoked-join.md)
- [A desk that was only away demanded a merge, which shut out all newer members](merge-of-ancestor-shuts-out-members.md)
- [Open: merging the rosters of a desk that was merely away can revoke a member again](merge-of-unknown-ancestor-revokes-member.md)
- [Merges restored retired keys, and dropped settings silently](merges-restore-retired-keys.md)
- [A neighbor's wrong clock dated a desk's log in the future](minority-time-dates-log-in-future.md)
- [A neighbor's old clock reordered a channel](minority-time-reorders-channel.md)
- [A tip stayed undelivered if its desk was off when it became an orphan](missed-orphan-prevents-resend.md)
- [A missed verdict kept a tip pooled and pending](missed-verdict-keeps-tip-pooled.md)
- [After a retraction with a mistyped secret, the repaired file refused the real one](mistyped-retraction-blocks-real-one.md)
- [With a mistyped secret, `retract` printed `accepted` and retracted nothing](mistyped-secret-retracts-nothing.md)
- [A few lost logs extend the gap of a removal](mixed-claims-extend-gap.md)
- [With mixed retention, a returning desk never became ready](mixed-retention-never-ready.md)
- [A muted feed kept new tips from the inbox](muted-feed-blocks-inbox.md)
- [After a restart, a named token could not cancel its tip](named-token-cannot-cancel-after-restart.md)
- [A NAT-PMP lease held a relay's port for an hour after a change of its address](nat-pmp-lease-outlasts-address.md)
- [A new channel was ended for an outage that it never had](new-channel-charged-for-earlier-outage.md)
- [A restart ended a channel for a time gap that preceded it](new-channel-ends-for-older-gap.md)
- [A member that did not relay became a relay on a new computer](new-computer-publishes-address.md)
- [New directories signed nothing if only the operator reached the old ones](new-directories-wait-for-a-cut-off-set.md)
- [A new signing key on a returned primary undid its standby's revocation](new-key-bypasses-recovery.md)
- [Open: readers that have joined since a backup can give every desk a gap](new-readers-cause-a-gap.md)
- [A desk that became a relay claimed the tips that it had skipped](new-relay-claims-skips.md)
- [Relays that joined together never delivered an older channel](new-relays-drop-old-channel.md)
- [A tip with many missing predecessors waited for the whole catch-up](new-tips-wait-for-catch-up.md)
- [Partly open: a flood blocked restarted desks while a new monitor lacked the token key](no-issuer-after-a-replacement.md)
- [With four directories, `recover --no-network` on a backup undid a revocation](no-network-backup-undoes-revocation.md)
- [The service discarded the confirmation of `recover --no-network`](no-network-confirmation-discarded.md)
- [After `recover --no-network`, a later `recover` dropped a revocation](no-network-drops-revocation.md)
- [After `recover --no-network`, a host could sign more rosters than its standby skips](no-network-exceeds-serial-gap.md)
- [False confirmations on a partitioned host undid its standby's revocations](no-network-fork-undoes-revocation.md)
- [Open: a note below a list of bare names becomes a desk](note-becomes-desk.md)
- [U+FFFC had no label and no warning](object-replacement-is-not-flagged.md)
- [Restoring an old backup revoked the desks that had returned since](old-backup-revokes-returned-desk.md)
- [After the recovery from an old backup, the operator's node never took its new key](old-backup-strands-operator-node.md)
- [A returning desk fetched up to 1,024 old tips ahead of new ones](old-heads-delay-new-tips.md)
- [Offers of old tips displaced a node's own lookups](old-offers-evict-lookups.md)
- [Open: a desk that returns with an old pool causes busy answers](old-pool-starts-rationing.md)
- [Half of the previous release's claims of a removal did not count](old-relays-claims-miss-gap.md)
- [A tip with a token of the previous key stayed pending for minutes](old-token-keeps-tip-pooled.md)
- [A restored service made revoked relays forget their revocation](older-refusal-ends-revocation.md)
- [One channel made a desk with a raised tree rate refuse its other tips](one-channel-blocks-idle-lanes.md)
- [One gap or fork disabled checks for the rest of a run](one-gap-disables-checks.md)
- [One liar gave all relays of a new network a gap](one-liar-outvotes-new-relays.md)
- [One named sender in a tiny sample counted as a violation of P4](one-named-tip-violates-p4.md)
- [New relays formed a second network if one old relay was cut off with the directory node](one-neighbor-counts-as-spread.md)
- [One neighbor could name the sender of a series of single tips](one-neighbor-names-series.md)
- [An open list never marked a tip that was retracted after retention had removed it](open-page-misses-retraction.md)
- [Behind a router, the operator's tools took their own node for lost](operator-cannot-reach-own-node.md)
- [The operator's node refused signed questions](operator-cannot-sign-questions.md)
- [The operator's clock dated an epoch and its gap](operator-clock-dates-epoch.md)
- [Small faults of the operator's tools](operator-leads.md)
- [A feed whose predecessor the chain had lost stayed pending without end](orphaned-feed-stays-pending.md)
- [200 orphans a second caused strict mode](orphans-counted-repeatedly.md)
- [The orphans of one member blocked an honest channel](orphans-fill-repair-slots.md)
- [A fault test offered its orphans too slowly on a loaded machine](orphans-test-offers-too-slowly.md)
- [At a returning desk, a new tip waited for the history of other channels](other-channels-delay-a-new-tip.md)
- [A program that kept the disk full took the erasure's reserve](other-writer-takes-erasure-reserve.md)
- [Open: attempts can still show that a tip's desk went down](outage-shows-in-attempts.md)
- [The times of a desk's disk writes named it as a sender](outbox-writes-name-sender.md)
- [A cut-off service undid a revocation after `recover --roster`](outdated-recovery-skips-revocation.md)
- [A recovery from outdated rosters with a new signing key undid revocations](outdated-recovery-with-new-keys.md)
- [A new Go client with an outdated URL gave its token to a forwarding listener](outdated-url-reveals-token.md)
- [An output error hid a violation](output-error-hides-violation.md)
- [Positions of an abandoned branch stayed done](overlapped-checkpoint-stays-done.md)
- [Overlapping faults were dropped silently](overlapping-faults-are-dropped.md)
- [An honest overload on thin uplinks was admitted, and accepted tips were late](overload-on-thin-uplinks-is-admitted.md)
- [On a full disk, the 129th sealed receipt blocked every erasure](padding-exceeds-erasure-reserve.md)
- [A minority released its roster to new relays on evidence from before the partition](partition-releases-roster-on-earlier-evidence.md)
- [A directory that was cut off took the steady load for a flood](partition-starts-rationing.md)
- [`rotate-signing-key` on a partitioned host undid the standby's revocation](partitioned-rotation-undoes-revocation.md)
- [A pause between an acceptance and its write reported a tip below the floor as accepted](pause-accepts-below-floor.md)
- [Without directories, one feed took its desk beyond its memory](pending-feed-exhausts-desk.md)
- [While a new key was pending, signed questions were refused](pending-key-blocks-signed-questions.md)
- [A pending key made a directory `unreachable`, and `appoint` kept its stolen checkpoint key](pending-key-hides-directory.md)
- [A cancelled pending key hid a revocation while the service was down](pending-key-hides-revocation.md)
- [While a retraction was pending, every repeat was sent](pending-retraction-is-not-final.md)
- [A thief who kept a roster pending blocked the new signing key](pending-roster-blocks-new-signing-key.md)
- [A new epoch lost an accepted tip without a gap if the newest roster had fewer relays](pending-roster-hides-loss.md)
- [With a pending roster, `revoke` exited with 0 in a minority partition](pending-roster-hides-minority.md)
- [A token with only `curate` could read a tip by pinning it](pinning-shows-payload.md)
- [The web inbox could not list about 780 large pins](pins-exceed-an-envelope.md)
- [`plan` promised a p99 of 5 s for parameters that take 17 s](plan-omits-window-of-single-tips.md)
- [`plan --adversary 0` computed NaN](plan-without-adversary-has-nan.md)
- [A port mapping went to another host or service, or was never renewed](port-mapping-faults.md)
- [After a power loss and the loss of two directories, a new epoch halted](power-loss-halts-new-epoch.md)
- [A failed predecessor was skipped without a gap](predecessor-skipped-without-gap.md)
- [Open: The only directory of the previous epoch can forge two gaps, unless it has handed over](previous-directory-forges-loss.md)
- [The simulator took a path probe for a copy](probe-counts-as-a-copy.md)
- [A listener at another address could forward the node's proof](proof-names-no-address.md)
- [Proofs of a majority deepen a congestion](proofs-deepen-congestion.md)
- [Queries missed phrases with two word symbols, and words with a control character](query-misses-mixed-readings.md)
- [Queries missed other dashes, fillers, half-width kana and words before a symbol](query-misses-variants.md)
- [A desk with a download budget retried a tip that all its neighbors had offered](queued-offers-are-not-counted.md)
- [Queued one-shot tips added up to name their sender](queued-tips-add-up.md)
- [Copies at the quiet pace counted as retries](quiet-copies-count-as-retries.md)
- [A desk's queue outlasted its drain limit in a quiet network](quiet-desk-queue-is-slow.md)
- [A higher `max_broadcast_rate` kept desks with a download budget from starting](raised-minimum-stops-desk.md)
- [Colluders could name the few tips that they made a desk retry](rare-retries-are-named.md)
- [Raising `max_broadcast_rate` did not end the rationing](raised-threshold-keeps-rationing.md)
- [A corrupt leader stopped channels by sealing rapidly](rapid-seals-stop-channels.md)
- [A rarely matching watch reported a false gap](rare-watch-reports-false-gap.md)
- [The rationing delayed the tips that a new epoch has voided](rationing-delays-void-tips.md)
- [Read errors let liars advance a node's progress](read-errors-cause-silent-miss.md)
- [A read outage erased delivery keys](read-outage-erases-delivery-keys.md)
- [After a read outage, a desk failed feed tips that it had never sent](read-outage-fails-unsent-feed.md)
- [A read outage hid an intact segment for good](read-outage-hides-intact-tips.md)
- [Read errors during recovery deleted synced entries](read-outage-truncates-synced-entries.md)
- [A retraction that was unreadable at a start stayed ignored](readable-retraction-stays-ignored.md)
- [`readmit` listed two relays at one address](readmit-shares-address.md)
- [A new desk was ready before its readers got any entry](ready-precedes-first-entries.md)
- [A tip that had never left its desk failed after the index was rebuilt](rebuilt-index-fails-unsent-tip.md)
- [Open: A rebuilt index lists a replay again after a short history](rebuilt-index-lists-again.md)
- [One relay that repeated a false claim on new links kept a restarted desk's channels busy](reconnecting-liar-blocks-channels.md)
- [A member that kept reconnecting held a tip from chosen relays](reconnection-blocks-tip.md)
- [`recover` succeeded without the network if the backup predated the first roster](recover-before-start-forks-network.md)
- [`serve` panicked after `recover --roster`](recover-before-start-panics.md)
- [`recover` changed a relay's failure domain](recover-drops-failure-domain.md)
- [After `recover`, a relay that returned from a revocation stopped relaying](recover-drops-revoked-relays-role.md)
- [`recover` missed a pending roster, and undid its revocation](recover-misses-pending-roster.md)
- [`recover` revoked a member whose first invitation had been cancelled](recover-revokes-readmitted-desk.md)
- [`recover` undid a `rotate directory`](recover-undoes-directory-rotation.md)
- [`recover` shut out the desks that `readmit` had returned](recover-undoes-readmit.md)
- [`recover` with a roster one serial old readmitted a revoked desk](recover-undoes-revocation.md)
- [`recover` took the name of the last desk that had joined, and dropped its revocation](recover-unnames-latest-member.md)
- [A recovered service reported a stolen key, and stopped publishing](recovered-registry-is-superseded.md)
- [`require_recovery` was off in half of the random schedules, and limited no wait](recovery-check-is-mostly-off.md)
- [`recover` published the backup's shorter history](recovery-shortens-history.md)
- [A refill of the log shuffled the newest tips](refill-shuffles-newest-tips.md)
- [Relays that had refilled a full log gave a desk a needless gap](refilled-logs-claim-false-removal.md)
- [Relays that refilled full logs failed a returning desk's delivered tip](refilled-logs-fail-delivered-tip.md)
- [In a network older than its retention, disks that were erased in turn gave false gaps](refilled-logs-keep-claiming-loss.md)
- [One refusal of a waiting node ended the inbox's updates](refusal-ends-inbox-updates.md)
- [A refused `send` removed the secret of a tip that its repeat got accepted](refusal-removes-shared-secret.md)
- [A refused `retract` or `correct` spent the tip's budget](refused-amendment-spends-budget.md)
- [On a nearly full disk, a feed's refused submissions blocked erasures](refused-feed-blocks-erasure.md)
- [`pin add` and `pin remove` reported a stored change as not stored](refused-pin-change-is-stored.md)
- [Open: relays that the thief's service has refused block the steps after a break-in](refused-relays-block-break-in-steps.md)
- [On a full disk, a channel's closure failed together with a refused tip](refused-tip-fails-closure.md)
- [One changed bit dropped desks from the registry without an error](registry-damage-is-silent.md)
- [Inviting an expired desk again erased its `relay=no`, domain and email](reinvitation-drops-relay-bar.md)
- [A node that had rejected a bitmap kept the older one](rejected-bitmap-is-never-used.md)
- [After an undo, running relays that joined again stopped relaying](rejoin-after-undo-stops-relaying.md)
- [A relay that had moved returned to its first port](rejoin-forgets-port.md)
- [`join --port` registered a port at which the node did not listen](rejoin-ignores-listen-address.md)
- [A desk that had joined with `--relay no` got its address published at its next join](rejoin-publishes-address.md)
- [`join --port` registered a relay at its own API port](rejoin-takes-api-port.md)
- [A tip was accepted although no relay had it](relays-confirm-removed-tip.md)
- [Relays confirmed checkpoints that a power loss then erased](relays-confirm-unsynced-checkpoints.md)
- [The release archives lacked their dependencies' licence notices](release-lacks-licence-notices.md)
- [A sender took its own relisted tip for a fork](relisting-is-taken-for-a-fork.md)
- [Retention removed the indexes that a damaged key file needed](removal-before-key-repair-duplicates-tips.md)
- [Removing a pin wrote its amendment to the archive](removed-pin-stays-in-archive.md)
- [A successor's last bursts were futile without its failed predecessor](removed-successor-gets-no-resend.md)
- [A sender with a longer retention accepted a tip that the network had removed](removed-tip-is-accepted.md)
- [`invite --renew` cancelled completed joins](renew-cancels-join.md)
- [After a rebuilt index, a renewed tip was delivered twice or out of order](renewal-after-rebuilt-index.md)
- [A tip that is renewed before its gap is known stays pending](renewal-before-gap-stays-pending.md)
- [A renewed tip whose listing lay in a gap stayed in the pool](renewal-from-a-gap-stays-pooled.md)
- [A renewed tip hid its undelivered predecessor](renewal-hides-failed-predecessor.md)
- [An honest desk renewed a tip for an earlier hour, and nodes delivered it twice](renewal-lowers-hour-and-duplicates-tip.md)
- [An appointment that reordered the directories hid an earlier fork](reordered-directories-hide-fork.md)
- [A reordered search misplaced gaps, and exceeded its limit](reordered-search-misplaces-gaps.md)
- [A repeated correction was counted after its own first attempt](repeat-counts-its-own-attempt.md)
- [The repeat of a correction reported the previous revision](repeat-gets-stale-revision.md)
- [A repeated idempotency key ignored `last` and `public`](repeated-key-ignores-flags.md)
- [A reused token kept desks catching up, and filled their queues of offers](repeated-offers-queue-up.md)
- [After a repeated `revoke` and a snapshot, `recover` revoked a desk that had returned](repeated-revoke-outlives-return.md)
- [One member kept a tip from chosen relays](repeated-withdrawal-blocks-tip.md)
- [`appoint` could take a directory's key from a host that was being replaced](replaced-host-gives-directory-key.md)
- [Replays with their original tokens bypassed the rationing](replays-bypass-tokens.md)
- [A hidden question made `forward` report missing tips](replies-cause-false-gap.md)
- [`replies` hid a missing question that preceded its tip in the log](replies-hide-earlier-gaps.md)
- [`replies` and `search` printed an incomplete result without a word](replies-hide-gaps.md)
- [One directory's requests exhausted another's memory](requests-exhaust-a-directory.md)
- [The reserve did not cover the key files of many hours](reserve-too-small-for-key-files.md)
- [A restart adopted a roster that the running desk had refused](restart-adopts-refused-roster.md)
- [A stop just after a true gap added a false one](restart-after-gap-adds-false-gap.md)
- [The second start after a restoration rejected all cursors again](restart-after-live-backup-rejects-cursors.md)
- [After a restart during a catch-up, the inbox listed the newest tip below older ones](restart-buries-newest-tip.md)
- [After a restart, a feed's failed tip was never resent](restart-disables-feed-resend.md)
- [A restart on a full disk made every write of the outbox fail](restart-exceeds-erasure-reserve.md)
- [A restart forgot a tip's arrivals and that it was withheld](restart-forgets-exposure.md)
- [After a restart, a renewed tip that was delivered in a gap stayed pending](restart-forgets-gap-of-renewed-tip.md)
- [A revoked desk with a cancelled pending key answers 429 after a restart](restart-forgets-refused-pending-key.md)
- [Just after a start, an open channel was listed as exhausted](restart-lists-channel-as-exhausted.md)
- [After a restart, a command published an amendment of a cancelled tip](restart-publishes-reason-of-cancelled-tip.md)
- [After a restart, an older correction could win](restart-repeats-revision.md)
- [A restart of the service cleared the fault alarm for minutes](restart-resets-fault-ratio.md)
- [A revoked login was valid again after a restart](restart-revives-login.md)
- [On a full disk, a restart spent the reserve for erasures](restart-spends-erasure-reserve.md)
- [A restarted desk with a budget got a needless time gap](restart-turns-skips-into-gap.md)
- [A restarted desk waited for tokens behind desks that had some](restarted-desk-waits-for-tokens.md)
- [A relay with a lost host's longer roster serves a revoked desk at each restart](restarted-relay-serves-revoked-desk.md)
- [Revoked relays that started after a restoration confirmed the backup](restarted-relays-confirm-backup.md)
- [A restoration showed a member as revoked, and `rotate` left its key valid](restore-marks-member-revoked.md)
- [A backup that was copied over a new `init` revived its cancelled invitations](restore-over-init-revives-invitations.md)
- [The documented restoration invited a revoked desk again](restore-reinvites-revoked-desk.md)
- [A restored backup took refused relays for the network](restored-backup-follows-revoked-relays.md)
- [A desk that had stopped relaying published its address after its disk was restored](restored-desk-publishes-address.md)
- [A restored desk reused a channel's sequence](restored-outbox-reuses-sequence.md)
- [A restored pending tip forked its channel](restored-pending-tip-forks-after-gap.md)
- [Retention could not free a full disk](retention-cannot-free-full-disk.md)
- [Retention could not free a disk without inodes](retention-lacks-inodes.md)
- [A failed commit kept the disk full after retention had removed every entry](retention-leaves-disk-full.md)
- [Retention undid a retraction](retention-undoes-retraction.md)
- [A desk accepted a retired signing key as the join service](retired-key-serves-members.md)
- [A deferred tip that had not left could not be cancelled](retract-publishes-unsent-tip.md)
- [`retract` found no secret in a pipe](retract-reads-secret-twice.md)
- [A retraction published a tip that it could have cancelled](retraction-misses-cancellation.md)
- [Six failed bursts named 13% of single tips](retried-single-tip-is-named.md)
- [Retries went on until they named the sender](retries-name-sender.md)
- [A tip with many retries got too short a deferral after an outage](retries-shorten-deferral.md)
- [A relay that was cut off with the operator's host undid a later revocation](returning-relay-undoes-revocation.md)
- [Relays that returned together got no gap](returning-relays-deny-gap.md)
- [Reused tokens closed honest links](reused-tokens-close-honest-links.md)
- [A review gave a time gap to a node that had every tip](review-gives-needless-gap.md)
- [A review after a flood could miss a tip for good](review-misses-tip.md)
- [A correction's revision showed that its desk lacked the tip, and counted private answers](revision-shows-missing-tip.md)
- [An accepted `set` blocked all rosters once a revocation left 999 members](revocation-below-1000-blocked.md)
- [A revocation could take 2 s longer than twice the activation delay](revocation-exceeds-deadline.md)
- [A revocation waits while 3 of 7 relays are down](revocation-waits-for-majority.md)
- [`revoke` exited with 0 in the first 9 s of the directory node's outage](revoke-misses-fresh-outage.md)
- [`revoke` exited with 0 in a minority partition](revoke-succeeds-in-minority.md)
- [`revoke` succeeded in a state directory that no service used](revoke-trusts-other-service.md)
- [A revoked desk let requests wait for ever](revoked-desk-keeps-tips-pending.md)
- [A revoked login kept reading](revoked-login-keeps-stream.md)
- [256 revoked logins blocked `inbox` for a week](revoked-logins-block-inbox.md)
- [Relays that were revoked while down formed their own network](revoked-majority-accepts-tips.md)
- [A revoked majority accepts tips until it reaches the service](revoked-majority-without-service.md)
- [Readers that were revoked since a backup gave every desk a gap](revoked-readers-cause-a-gap.md)
- [A revoked desk could read through a relay with a full disk](revoked-reads-through-full-relay.md)
- [One link to a revoked relay let a restored backup undo that revocation](revoked-relay-confirms-backup.md)
- [`recover` trusted revoked relays if they were most of the backup's](revoked-relays-confirm-recovery.md)
- [A token's waiting submission was sent after its revocation](revoked-token-still-broadcasts.md)
- [A rolled-back directory never caught up, and said that it had](rolled-back-directory-stays-behind.md)
- [One operator command under plain `sudo` stopped the service](root-command-stops-operator.md)
- [A running node used the damaged bytes of its roster](roster-damage-stalls-running-node.md)
- [A roster update blinded the lab's adversary](roster-update-blinds-adversary.md)
- [`rotate` left a placeholder's key valid](rotate-misses-placeholder.md)
- [With four relays, one desk's rejoin blocked every revocation](rotation-blocks-revocations.md)
- [`run` started an honest directory in place of a corrupt one](run-ignores-corrupt-directory.md)
- [The lab excused a running sender that did not handle a submission](runner-excuses-running-sender.md)
- [A relay whose address had changed could not join again while its node ran](running-relay-cannot-change-address.md)
- [A running service suspended invitations without a warning](running-service-hides-suspension.md)
- [A burst that saturates the directories' uplinks stalls the chain](saturated-uplinks-stall-the-chain.md)
- [Scenarios allowed stuck tips and needless gaps](scenarios-allow-stuck-tips.md)
- [`search` failed at a desk that had skipped about 1,000 tips](search-fails-after-skipped-tips.md)
- [A search missed the correction that a pin showed](search-misses-correction-of-pin.md)
- [Search missed words in another letter case or normal form](search-misses-letter-case.md)
- [Search refused the tag that `tail` prints](search-refuses-printed-tag.md)
- [Open: a webhook with two desks can miss a retraction](second-desk-hides-early-retraction.md)
- [An epoch inherited an index that had no hash](second-epoch-inherits-no-index.md)
- [A second `recover` undid the operator's own roster](second-recover-undoes-own-roster.md)
- [Open: a desk that stops within 2 minutes of an acceptance can show that it has sent](seized-desk-shows-recent-tips.md)
- [One `send` broadcast twice after an outage of its connection](send-duplicates-after-outage.md)
- [One `send` broadcast twice if the data directory was restored meanwhile](send-duplicates-after-restore.md)
- [net/http repeated a submission unasked](send-duplicates-after-stall.md)
- [`send` exited with 1 if the node restarted during its first request](send-exits-at-interrupted-status.md)
- [`send` silently took the last of two channels](send-takes-last-channel.md)
- [A sender seemed to announce its own message more often](sender-announces-more-often.md)
- [Open: a sender can have its own tip delivered twice under one ID](sender-repeats-own-id.md)
- [A sender that had skipped its own broadcast sent it until it expired](sender-skips-own-broadcast.md)
- [After growth to 1,000 members, a restored desk reused a sequence](sequence-reused-after-growth.md)
- [Erasing disks one at a time gave false gaps](sequential-disk-loss-causes-gap.md)
- [`set` did not check cover traffic below 1,000 members](set-ignores-small-network.md)
- [A lasting fourfold overload left tips pending for minutes](shed-retries-look-like-spare-capacity.md)
- [A short clock step dated tips in the future](short-clock-step-misdates-tips.md)
- [With a very short activation delay, a revocation took longer than two delays](short-delay-exceeds-revocation-deadline.md)
- [A tip that was pending during a short outage left just after its desk returned](short-outage-names-sender.md)
- [A timer's missed ticks were free if the outages were short](short-outages-go-uncharged.md)
- [After a pause of 7 s, a desk refused tips for the rate at 60% load](short-pause-counts-as-overload.md)
- [A pause under 10 s lost a tip without a gap](short-pause-misses-tip-without-gap.md)
- [With a retention of seconds, delivered tips were reported as failed](short-retention-fails-delivered-tips.md)
- [A stall of 7.5 s started rationing at 40% of the capacity](short-stall-counts-as-overload.md)
- [A new network was ready 2 s later than before](short-warm-up-control-is-busy.md)
- [A returning host undid the revocation in its standby's shorter roster](shorter-roster-goes-unnoticed.md)
- [A network that shrank below 1,000 members kept charging channels](shrunk-network-keeps-large-rules.md)
- [A monitor that left out honest relays named retried single tips](shrunken-pools-name-retried-tips.md)
- [A tip that waited through an outage named its sender by its hour](signed-hour-names-sender.md)
- [One member could make every node open a file for each of thousands of hours](signed-hours-exhaust-descriptors.md)
- [The simulator said "kept" while senders forgot their tips](sim-ends-before-sender-restart.md)
- [When two desks caught up together, the inbox buried the newest tip](site-outage-buries-newest-tip.md)
- [Partly open: after a plain rotation of the signing key, a merge undid the other roster as a thief's](skipped-roster-is-taken-for-stolen.md)
- [A desk with a budget could deliver a channel's first tip after its later ones](skips-hide-open-gap.md)
- [A backup to a hanging disk blocked `revoke`](slow-backup-blocks-revocation.md)
- [A desk's slow clock made its retention delete new tips](slow-clock-removes-fetched-tips.md)
- [A slow desk congested its own downlink](slow-downlink-collapses.md)
- [A desk that returned over a slow link sent its waiting tip without a deferral](slow-link-skips-deferral.md)
- [Slow directories or relays required tokens without a flood](slow-machines-require-tokens.md)
- [A slow neighbor held a roster download for 5 minutes](slow-neighbor-holds-roster-download.md)
- [A slow reader was disconnected](slow-reader-is-disconnected.md)
- [Slow reads of the directories' databases nearly halted the chain](slow-reads-halt-the-chain.md)
- [Slow reads prolonged the check of stored channels](slow-reads-prolong-channel-check.md)
- [With slow reads, a restarted relay did not finish its catch-up](slow-reads-stall-catch-up.md)
- [With slow reads, a comparison checked 4 keys a second](slow-reads-stall-comparison.md)
- [A desk skipped only 45 predecessors a second](slow-skips-delay-tips.md)
- [A slow disk during `rotate directory` cut the operator off](slow-sync-strands-directory.md)
- [Syncs of 4 s counted as a hanging disk](slow-syncs-count-as-failure.md)
- [A feed at 20 tips/s was sometimes refused if its disk was slow](slow-syncs-refuse-feed.md)
- [Colluders delayed an accepted tip by withdrawing it in turns](slow-withdrawals-delay-tip.md)
- [A desk with 0.8 Mbit/s still congested its own downlink](slower-downlink-collapses.md)
- [A neighbor's small frames caused unbounded work](small-frames-cause-unbounded-work.md)
- [`revoke` succeeded on a restored snapshot, and the desk stayed a member](snapshot-ignores-revoke.md)
- [A snapshot kept the confirmation of `recover --no-network`](snapshot-keeps-no-network-flag.md)
- [`rotate-signing-key` on a snapshot left the network's signing key valid](snapshot-reuses-signing-range.md)
- [A restored snapshot revived a cancelled invitation](snapshot-revives-invitations.md)
- [After a snapshot, `recover` revoked a desk that had returned](snapshot-revokes-readmitted-desk.md)
- [After a snapshot, `recover` revoked a desk that had been invited again](snapshot-revokes-reinvited-desk.md)
- [A restored snapshot reused a serial and readmitted a revoked member](snapshot-undoes-revocation.md)
- [A snapshot that no roster contradicts revives cancelled invitations](snapshot-without-evidence.md)
- [Liars near the fault bound gave new relays a needless gap](spaced-liars-outvote-new-relays.md)
- [Late bitmaps made the queued tips of a channel fail](split-bitmaps-fail-queued-tips.md)
- [Split rounds kept revealing a channel's sender after its budget was spent](split-rounds-expose-queued-tips.md)
- [Open: clocks that differ by seconds can delay a cold start](spread-clocks-delay-cold-start.md)
- [A dead directory's last bitmap stopped senders for a day](stale-bitmap-stops-senders.md)
- [In a quiet network, a crash could end channels without a cause](stale-checkpoint-ends-channel.md)
- [A late verdict declined offers that honest neighbors had made since](stale-decline-loses-tip.md)
- [A desk that returned just as retention removed a tip got neither the tip nor a gap](stale-denial-hides-gap.md)
- [The key that replaced a stolen one could be in the stolen directory](stale-draft-becomes-new-key.md)
- [A tip that was submitted just after a freeze carried the old hour](stale-hour-after-freeze.md)
- [A desk that restarted during its catch-up skipped the rest](stale-mark-skips-history.md)
- [A repeated post turned a retracted item back into a live tip](stale-post-undoes-retraction.md)
- [A relay with a lost host's longer roster served a revoked desk](stale-relay-serves-revoked-desk.md)
- [The floor passed a tip before its acceptance](stall-counts-towards-history.md)
- [After a stall, a leader on a thin uplink caused the next one](stalled-leader-repeats-whole-entries.md)
- [After a loss of all logs and a backward step, running nodes got a gap every 2 minutes](step-back-after-loss-repeats-gaps.md)
- [A step back of the clocks hid a rollback](step-back-hides-rollback.md)
- [A backward clock step with a restart made a repeat a second broadcast](step-with-restart-defeats-stamp.md)
- [A stolen signing key that kept publishing blocked the recovery](stolen-key-blocks-recovery.md)
- [A listener on the port of a stopped tunnel could get the token](stopped-tunnel-reveals-token.md)
- [Two messages left nodes catching up for a day](stored-gap-splits-network.md)
- [A browser test cancelled its own tip now and then](stray-keys-cancel-test-tip.md)
- [The event stream delivered nothing behind nginx](stream-buffered-by-nginx.md)
- [A stream with a query showed a retracted tip without its status](stream-omits-retracted-status.md)
- [A stream refused the parameter `lastEventId`](stream-refuses-last-event-id-parameter.md)
- [`send --strict` sent in a small network after its node had waited for a key](strict-send-ignores-small-network.md)
- [A retraction published an unsent tip that had later tips in its channel](successor-prevents-cancellation.md)
- [A suspended desk could not withdraw its offer to relay](suspension-blocks-withdrawal.md)
- [After a suspension, the inbox listed old tips first](suspension-lists-old-tips-first.md)
- [`directories replace` with swapped names reported success](swapped-replace-succeeds.md)
- [`tail --follow` exited at a restart during its backlog](tail-follow-exits-at-restart.md)
- [`tail` never ended behind a slow consumer](tail-never-reaches-end.md)
- [A minority whose TCP packets were dropped accepted tips](tcp-drop-minority-accepts.md)
- [A minority whose TCP packets were dropped accepted tips for 6 s](tcp-drop-minority-loses-tips.md)
- [A partition of TCP alone lost accepted tips](tcp-partition-loses-tips.md)
- [A minority whose TCP links were reset accepted tips for 4 to 7 s](tcp-reset-minority-accepts.md)
- [Closing the terminal skipped the erasure](terminal-hangup-skips-erasure.md)
- [After a restart, a stolen login link was reported as expired](third-use-reported-as-expired.md)
- [Open: after merges among three copies, a revoked desk can keep a key](three-copies-keep-second-key.md)
- [Three forgers gave readers false gaps](three-forgers-cause-time-gaps.md)
- [After all clocks stepped back at a restart, tips stayed pending for an hour](time-steps-back-before-rosters.md)
- [A tip was accepted just as every log removed it](tip-accepted-as-logs-remove-it.md)
- [`token close-channels` left an exhausted channel on disk for good](token-closure-misses-exhausted-channel.md)
- [A roster that spanned the week's boundary skipped that week's token key](token-key-skips-week.md)
- [Copies of token replies filled the issuer's uplink, which deferred its tips for hours](token-replies-fill-uplink.md)
- [Any listener on the node's port got its token and tips](token-sent-to-other-listener.md)
- [A wait for tokens cut off desks of the previous release](token-wait-cuts-off-earlier-nodes.md)
- [A token with a byte order mark was reported as a wrong listener](token-with-byte-order-mark.md)
- [A loss that few relays knew of left no gap](too-few-holders-to-prove-a-loss.md)
- [The Go client could report a stored retraction as refused](transport-repeats-empty-retraction.md)
- [Many raised tree rates blocked every roster](tree-rates-block-rosters.md)
- [A minority kept the positions of an epoch that the chain had skipped](two-epochs-share-a-number.md)
- [Two forgers gave readers false gaps](two-forgers-cause-time-gaps.md)
- [Two neighbors could stop all of a desk's acceptances](two-neighbors-stop-acceptance.md)
- [Two relays that returned together gave each other a gap](two-returning-relays-lose-channels.md)
- [Two absences within the retention gave a false gap](two-short-absences-cause-gap.md)
- [Open: cells fill thin uplinks, and stall the chain](unanalyzed-stalls.md)
- [An unbound token could split the directories of two releases](unbound-token-splits-releases.md)
- [After an outage longer than retention, a busy feed failed its new tips for minutes](unconfirmable-tips-block-feeds.md)
- [An unconfirmed step of the wall clock activated a roster early](unconfirmed-step-activates-roster.md)
- [An unconfirmed time made an acceptance early](unconfirmed-time-hastens-acceptance.md)
- [Relays that joined together with small logs gave each other a gap](undecided-relays-confirm-each-other.md)
- [An undeletable file kept the order of the history unsaved](undeletable-file-keeps-history-unsaved.md)
- [An obsolete file that could not be deleted prevented the start](undeletable-file-prevents-start.md)
- [An undo listed a directory key that the host had erased](undo-lists-erased-directory-key.md)
- [After an undo, a running relay's join registered an untested port](undo-registers-untested-port.md)
- [The steps after a break-in revived replaced keys](undo-revives-replaced-key.md)
- [A tip with an unknown outcome could not be corrected after retention](unknown-outcome-leaves-no-count.md)
- [An archive that could not be listed stopped retention silently](unlistable-archive-stops-retention.md)
- [A successor that was delivered without its listing reordered a channel](unlisted-successor-reorders-channel.md)
- [A key file that was lost as a whole blocked or repeated tips](unopenable-key-file-prevents-start.md)
- [A watermark that one start could not open hid the loss of the log](unopenable-watermark-hides-erasure.md)
- [After an import that printed nothing, the repeat marked every desk `new=no`](unprinted-import-marks-desks-old.md)
- [`invite` and `rotate` did not say that an unprinted invitation was stored](unprinted-invitation-is-stored.md)
- [A bad sector in a stored roster crashed the node at every start](unreadable-roster-crashes-node.md)
- [A node that said it refused tips stored them](unready-node-stores-tips.md)
- [A new epoch lost an accepted tip without a gap under a roster that `appoint` did not count](unseen-roster-hides-loss.md)
- [Broadcasts that never left their sender were accepted](unsent-feed-accepted-after-read-errors.md)
- [Relays that missed the roster with their new keys stopped the network](unspread-key-changes-stall-network.md)
- [A new desk got a roster that no relay had](unspread-roster-reaches-new-desk.md)
- [Relays that started while the directory node was cut off formed a second network](unspread-roster-splits-network.md)
- [One member that offered a roster and withheld it kept desks busy](unsupplied-roster-stalls-desks.md)
- [After the upgrade, an override of the first release blocked every roster](upgrade-blocks-publication.md)
- [After the upgrade, one stored query disabled all watches](upgrade-disables-all-watches.md)
- [After an upgrade on a full disk, the outbox did not fit its reserve](upgrade-exceeds-erasure-reserve.md)
- [Open: a tip that the previous release has retracted can be corrected](upgrade-forgets-retraction.md)
- [After the upgrade, the service signed parameters that break P4 in its own model](upgrade-keeps-unsafe-overrides.md)
- [After an upgrade, one relay released a roster to new relays](upgrade-lacks-relay-count.md)
- [Limit: a desk that runs only while it sends is named](uptime-names-sender.md)
- [A restarted sender failed its tips after an epoch had voided its channel's latest listing](void-listing-fails-channel.md)
- [The inbox of a waiting node said that no tip matched](waiting-inbox-denies-stored-tips.md)
- [A node that waited for its new key denied a stored tip](waiting-node-denies-stored-tip.md)
- [A page that opened at a waiting node did not announce the first gaps](waiting-page-misses-gap.md)
- [Tips were late after most hosts had frozen for seconds](wall-clock-confirmed-late.md)
- [A wrong clock step at half of the hosts split network time](wall-step-splits-network-time.md)
- [A watch did not count an amendment that preceded its tip](watch-misses-early-amendment.md)
- [An open watch marked matches as seen that it had never listed](watch-passes-unlisted-arrivals.md)
- [`--metrics-address 0.0.0.0:7412` stopped the service](wildcard-metrics-stops-operator.md)
- [A window uploaded more than b copies](window-exceeds-copy-limit.md)
- [Windows: bad sectors were not recognized, and renames were not repeated](windows-disk-errors.md)
- [A roster that only a colluder held stopped senders: the service's part](withheld-roster-blocks-senders.md)
- [A tip that waited through an outage failed unsent](withheld-tip-fails-before-expiry.md)
- [A fast clock's activation was not undone after a restoration](wrong-clock-activates-roster-after-gap.md)
- [A fast clock's activation is not undone for a new signing key's first roster](wrong-clock-activates-rotated-roster.md)
- [A fast clock at a start activated a pending roster early](wrong-clock-at-start-activates-roster.md)
- [Tokens stayed required after the threshold was restored](zero-threshold-outlasts-setting.md)
