# One harness for real processes

**Problem.** `test/repro` had about 270 Python files and ten harnesses, and CI ran almost none of them, so they guarded no fix. Commit aadf143 has all of them.

**Choice.** `internal/testutil/networktest` runs each schedule of `test/faults` in namespaces of its own, and checks the whole record of its clients, where a script checked one symptom.
`lab/runner` and `lab/checker` did not fit: they need a scenario's plan in advance, and these schedules react to what they see. The harness shares `devnet` with them.

**Differences from the scripts.**

- There is no `--control`, and the ports were not run against the unfixed code, which has no directories. A table test shows that the checker finds each kind of violation.
- Data directories are on a tmpfs. Waits that only let the former votes settle are gone.
- The large networks have a roster of 1,000 members, of which at most 38 run.
- `fetched_roster_stalls_network` had become weaker: with appointed directories, its cut-off service signed no roster that a desk could fetch. Its port has a single directory, and requires that roster.
- `outdated_recovery_with_new_keys` is kept, and why it has failed on a loaded machine is still unknown.

**Results.** In 36 faults and returns of single directories, acceptance paused for 0.46 to 2.82 s on a heavily loaded machine. The checker caught a build that records no gaps.
`TwoBurstsOf22Feeds` and `PendingFeedLeavesTokensForTips` failed in their set-up: their bursts did not cause rationing. The ports found [one bug](bugs/new-directories-wait-for-a-cut-off-set.md).

## The scripts

| State | Count | Meaning |
|---|---|---|
| Ported | 112 | The scenario in `test/faults` has passed, and the script is deleted |
| Covered | 111 | The Go test was read, and has the script's trigger and outcome, mostly within one package instead of on processes. The script is deleted |
| Obsolete | 1 | Its mechanism is gone, and the script is deleted |
| Unproven | 7 | The scenario exists, but has yet to pass: it has not run to its end, or its set-up failed. The script stays |
| Kept | 42 | The script stays, because there is no Go test or that is narrower |
| Not ported | 105 | The script was never in this repository. The test is the one that the bug's entry names, and was not compared with it |

A star marks a script that was never in this repository.

| Script | State | Successor |
|---|---|---|
| `clients/backlog_keeps_disk_full` | Covered | `TestBacklogThatExceedsTheDiskIsCommittedInParts` |
| `clients/canaries_cause_false_gap` * | Not ported | `TestRetentionGapCountsNoHiddenMessage` |
| `clients/canaries_count_as_deleted_tips` | Covered | `TestRetentionGapCountsNoHiddenMessage` |
| `clients/catch_up_buries_newest_tip` | Covered | `TestInboxListsTheNewestTipFirstAfterACatchUp`, `TestReorderedSearchVisitsEachEntryOnceAndHistoryLast` |
| `clients/closure_exceeds_erasure_reserve` | Kept | `TestChangesOfAPendingRecordKeepItsSize` |
| `clients/devnet_overwrites_operator_key` * | Not ported | `TestGenerateReplacesOnlyItsOwnOperatorKey` |
| `clients/empty_key_duplicates_send` * | Not ported | `TestEmptyIdempotencyKeyIsAUsageError` |
| `clients/exhausted_name_is_forgotten` * | Not ported | `TestExhaustedNameOutlastsAFullChannelTableUntilItIsClosed`, `TestNewNameIsRefusedAtTheLimitOfExhaustedNames` |
| `clients/failed_tip_reported_as_not_sent` * | Not ported | `TestBroadcastOutcomes` |
| `clients/follow_hangs_on_stalled_stream` * | Not ported | `TestFollowReconnectsAfterAStall` |
| `clients/follow_hides_request_errors` * | Not ported | `TestFollowReturnsErrorsThatNoRepeatCures` |
| `clients/forged_page_gets_inbox_tip` | Covered | `TestInboxFromItsFileLoadsNothingFromAnotherListener` |
| `clients/full_disk_backlog_expires_unread` | Covered | `TestBacklogOfAFullDiskIsRetainedFromItsCommitOn` |
| `clients/hanging_login_blocks_inbox` | Covered | `TestHangingDiskBlocksNoPageAndNoLogin` |
| `clients/inbox_denies_delivered_tip` | Covered | `TestInboxSettlesAnUnknownOutcomeWithoutASecondBroadcast` |
| `clients/inbox_misses_gap_in_background` | Covered | `TestInboxAnnouncesEveryGapInEveryView` |
| `clients/inbox_overwrites_gap_notice` | Covered | `TestInboxAnnouncesEveryGapInEveryView` |
| `clients/interrupted_catch_up_buries_tips` | Kept |  |
| `clients/kept_connection_gets_inbox_tip` | Covered | `TestInboxRevealsNothingToAListenerThatForwardsItsRequests`, `TestInboxBelievesNoRefusalThatIsNotEncrypted` |
| `clients/late_second_use_keeps_login` * | Not ported | `TestLateSecondUseRevokes` |
| `clients/live_backup_repeats_tips` | Covered | `TestCopyWithALaterManifestRejectsCursorsIntoItsMissingRecords` |
| `clients/muted_feed_blocks_inbox` | Covered | `TestInboxShowsNewTipsWhileItLoadsOlderOnes` |
| `clients/object_replacement_is_not_flagged` | Covered | `TestFindCharacters`, `TestNoStandardEmojiIsFound` |
| `clients/outdated_url_reveals_token` | Covered | `TestForwardingListenerReadsNeitherTokenNorTip` |
| `clients/padding_exceeds_erasure_reserve` | Ported | `TestFullDiskKeepsNoTraceOfASender/PaddingNeedsAFurtherBlock` |
| `clients/read_outage_hides_intact_tips` * | Not ported | `TestReadOutageHidesNoEntryAfterwards`, `TestIntactRecordsThatTheIndexListsAsLostAreRecovered` |
| `clients/refill_shuffles_newest_tips` | Covered | `TestCatchUpEndsInTheOrderOfTheChain`, `TestMissingHistoryDelaysItsEndOnlyBriefly` |
| `clients/refused_feed_blocks_erasure` | Ported | `TestFullDiskKeepsNoTraceOfASender/FeedIsRefusedMeanwhile` |
| `clients/restart_exceeds_erasure_reserve` | Ported | `TestFullDiskKeepsNoTraceOfASender/ClosureAfterRestarts` |
| `clients/revoked_login_keeps_stream` * | Not ported | `TestRevocationEndsAnOpenStream`, `TestInboxOfARevokedLoginGetsNoFurtherTip` |
| `clients/search_misses_letter_case` * | Not ported | `TestSearchIgnoresLetterCaseAndNormalForm`, `TestInboxShowsAndFindsTextInAnyForm` |
| `clients/send_duplicates_after_outage` * | Not ported | `TestRepeatAfterALongOutageCannotStore`, `TestOnlyARecentStampOfThisLogStores` |
| `clients/send_duplicates_after_restore` | Covered | `TestOutboxGenerationChangesOnlyWithALossOrRestoration`, `TestOnlyARecentStampOfThisLogStores` |
| `clients/send_duplicates_after_stall` * | Not ported | `TestSubmitSendsOneRequestOnAReusedConnection` |
| `clients/short_pause_counts_as_overload` | Covered | `TestBacklogOfAPauseIsNoOverload` |
| `clients/site_outage_buries_newest_tip` | Covered | `TestNewestMessageIsFoundFirstWhicheverWayTheHistoryArrives` |
| `clients/slow_reader_is_disconnected` * | Not ported | `TestSlowReaderStaysConnected` |
| `clients/stopped_tunnel_reveals_token` | Covered | `TestForwardingListenerReadsNeitherTokenNorTip` |
| `clients/suspension_lists_old_tips_first` | Kept |  |
| `clients/tail_follow_exits_at_restart` * | Not ported | `TestTailFollowsAcrossAnOutageDuringTheBacklog` |
| `clients/token_sent_to_other_listener` * | Not ported | `TestInboxGivesAnotherListenerNothing` |
| `clients/unready_node_stores_tips` | Covered | `TestNodeThatCannotWriteItsLogIsBusy` |
| `clients/upgrade_exceeds_erasure_reserve` | Kept | `TestFinalRecordIsNoLargerThanInVersion2`, `TestErasureAfterAnUpgradeNeedsNoFreeSpace` |
| `commands/acceptance_after_closure_keeps_tag` | Covered | `TestBroadcastThatBecomesFinalAfterItsChannelsClosureKeepsNoTag` |
| `commands/advised_backup_cannot_connect` * | Not ported | `TestBackupHasARosterWithTheDirectorysKey` |
| `commands/backup_keeps_no_network_flag` | Covered | `TestCopyKeepsNoConfirmationThatTheNetworkIsGone` |
| `commands/backup_keeps_skipped_serial` | Covered | `TestCopyFromDuringARecoveryUndoesTheRostersOfItsOwnKey` |
| `commands/backup_omits_moved_key` | Covered | `TestBackupHasAKeyFromAnotherPath` |
| `commands/barred_desk_never_relays` | Covered | `TestOnlyAnExplicitOfferMakesAMemberARelay` |
| `commands/busy_host_fails_relay_test` | Covered | `TestOrdinaryNetworks`, `TestSlowUploadIsMeasuredAgain` |
| `commands/cancelled_key_hangs_node` * | Not ported | `TestKeyChanges` |
| `commands/catching_up_hides_minority` | Ported | `TestServiceInAMinorityChangesNothing/RevocationWith4Of10RelaysEarly` |
| `commands/catching_up_releases_roster` | Ported | `TestServiceInAMinorityChangesNothing/NewRelaysWith4Of10RelaysEarly` |
| `commands/clock_step_delays_new_key` | Kept | `TestStepOfTheWallClockMovesNoKeyChange` |
| `commands/damaged_claim_is_silent` * | Not ported | `TestDamagedKeyOrClaimIsReported`, `TestOfferedOnionKeyTakesNoClaim` |
| `commands/directory_loss_excludes_relay` | Ported | `TestFaultIsNotMisattributed/MonitorLoses45PercentOfItsDatagrams` |
| `commands/documented_stamp_reset_is_ignored` | Covered | `TestOverwrittenStampSuspendsInvitations` |
| `commands/draft_lost_in_upgrade` | Covered | `TestDraftOfTheSecondReleaseOnlyCompletesItsOwnJoin` |
| `commands/earlier_snapshot_lacks_stamp` | Covered | `TestArchivedSnapshotOfAnEarlierReleaseSuspendsInvitations` |
| `commands/early_snapshot_refuses_members` | Covered | `TestSnapshotFromBeforeTheFirstRosterNeitherAdmitsNorRefuses` |
| `commands/early_snapshot_reuses_invitations` | Covered | `TestRecoveryCancelsConfirmedInvitationsOfAnEarlySnapshot` |
| `commands/equal_serial_undoes_revocation` | Kept | `TestRestoredRegistrySkipsAllSerialsOfACutOffHost` |
| `commands/erased_relays_fork_network` | Covered | `TestKeyChanges` |
| `commands/failback_duplicates_key` | Covered | `TestFailbackMovesADeskToTheIndexOfItsKey` |
| `commands/failback_misnames_member` | Covered | `TestFailbackGivesNoNameToAnotherDesksKey` |
| `commands/fast_clock_blocks_revocations` * | Not ported | `TestRevocationTakesEffectWithinTwoDelays` |
| `commands/fault_bound_above_acceptance_limit` | Covered | `TestSetChecksTheLoadOfASmallNetworkAndTheFaultBound`, `TestStoredOverridesBlockNoRevocationAndBreakNoPromise` |
| `commands/fetched_roster_stalls_network` | Ported | `TestNetworkOutlastsFaultsDuringRosterChanges/CutOffDeskAsksForAnUnspreadRoster` |
| `commands/first_stock_dropped_after_outage` | Covered | `TestFirstStockIsKeptWhileOthersReportAnOutage`, `TestMemberThatAloneIsServedGainsFewTokens` |
| `commands/identify_cancels_rotation` | Covered | `TestIdentifyKeepsARotationUnlessTheNameIsRevoked` |
| `commands/identify_revokes_readmitted_desk` | Covered | `TestIdentifyAppliesNoRevocationFromBeforeTheMembership` |
| `commands/import_keeps_adopted_domain` | Covered | `TestImportReplacesAnAdoptedFailureDomain` |
| `commands/import_misses_header_variants` | Covered | `TestVariantsOfTheHeaderAreRecognized` |
| `commands/import_takes_row_for_header` | Covered | `TestDataRowIsNotTakenForTheHeader` |
| `commands/import_takes_wrong_header` * | Not ported | `TestTitleOrCellIsNeverTakenForTheHeader` |
| `commands/init_overwrites_operator_key` | Covered | `TestCreateReplacesOnlyTheKeyOfAnInterruptedCall` |
| `commands/join_meets_retired_certificate` | Covered | `TestCertificateFollowsANewSigningKeyAtOnce` |
| `commands/joined_relays_claim_false_removal` | Ported | `TestNetworkOutlastsFaultsDuringRosterChanges/SixRelaysJoinFullLogsDuringAnAbsence` |
| `commands/joins_block_revocation` | Kept | `TestJoinsDelayNeitherThePublisherNorACommand`, `TestTransactionYieldsToAProcessThatWaitsForTheLock` |
| `commands/joins_during_upgrade_lose_tips` | Kept | `TestNewKeyGetsNoRosterThatTheRelaysLack`, `TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork` |
| `commands/key_change_leaves_old_roster_file` | Covered | `TestKeyChanges` |
| `commands/key_change_revives_login` * | Not ported | `TestRevocationSurvivesARestart` |
| `commands/late_confirmation_keeps_undo_history` | Covered | `TestInboxDropsTheUndoHistoryAtALateConfirmation`, `TestInboxKeepsTheCaretAtALateConfirmation` |
| `commands/letter_case_reinvites_revoked_desk` | Covered | `TestNameInCapitalsIsTheSameDesk` |
| `commands/lock_error_reported_as_damage` | Covered | `TestFailedMappingIsNoDamage` |
| `commands/longer_lost_roster_blocks_new_key` | Kept | `TestNodeWithALostHostsLongerRosterTakesTheNetworks` |
| `commands/longer_lost_roster_strands_relay` | Kept | `TestShorterRosterOfMostNeighborsMakesTheNodeStale`, `TestNodeWithALostHostsLongerRosterTakesTheNetworks` |
| `commands/lost_acceptance_becomes_unknown` * | Not ported | `TestBroadcastOutcomes`, `TestLookupFindsABroadcastAndStoresNone` |
| `commands/lost_roster_confirms_snapshot` | Covered | `TestRegistryThatHasLostItsRosterPublishesNothingAlone` |
| `commands/lost_roster_stalls_desks` | Ported | `TestNetworkOutlastsFaultsDuringRosterChanges/HostDiesAfterOfferingARoster` |
| `commands/new_computer_publishes_address` | Covered | `TestOnlyAnExplicitOfferMakesAMemberARelay` |
| `commands/new_key_bypasses_recovery` | Kept | `TestNewSigningKeyDoesNotReplaceARosterThatTheNodeRefuses` |
| `commands/no_network_confirmation_discarded` | Covered | `TestOnlyALaterProofEndsTheConfirmationThatTheNetworkIsGone` |
| `commands/no_network_drops_revocation` | Covered | `TestRosterWithoutTheNetworkDropsNoRevocation` |
| `commands/no_network_exceeds_serial_gap` | Covered | `TestEachNoNetworkConfirmationPermitsABoundedRosterCount` |
| `commands/one_neighbor_counts_as_spread` | Ported | `TestServiceInAMinorityChangesNothing/NewRelaysWithOneRelay` |
| `commands/outdated_recovery_skips_revocation` | Kept | `TestRecoveryOfACutOffServiceWaitsForNewContact` |
| `commands/outdated_recovery_with_new_keys` | Kept | `TestRecoveryFromAnOutdatedRosterWithNewKeysUndoesNoRevocation` |
| `commands/partitioned_rotation_undoes_revocation` | Covered | `TestNewSigningKeyWaitsForAMajority` |
| `commands/pending_key_hides_revocation` | Covered | `TestRefusalOfThePendingKeyOutlastsAnOutageOfTheService` |
| `commands/pending_roster_hides_minority` | Kept | `TestAnswersOfAMinorityAreNoEvidenceForARevocation` |
| `commands/readmit_shares_address` | Covered | `TestReadmitGivesNoAddressToTwoRelays` |
| `commands/recover_drops_failure_domain` * | Not ported | `TestRecoveryKeepsTheFailureDomain` |
| `commands/recover_drops_revoked_relays_role` | Covered | `TestRecoveryKeepsTheRoleOfARevokedRelay` |
| `commands/recover_revokes_readmitted_desk` | Covered | `TestRecoveryKeepsADeskWhoseFirstInvitationWasRevoked` |
| `commands/recover_undoes_directory_rotation` | Covered | `TestDirectoryKeyIsNotReplacedBeforeRecover` |
| `commands/recover_undoes_readmit` | Covered | `TestRecoveryKeepsADeskThatWasReadmittedSinceTheBackup` |
| `commands/recover_undoes_revocation` * | Not ported | `TestRecoveryFromAnOutdatedRosterNoticesTheNextOne` |
| `commands/recover_unnames_latest_member` | Covered | `TestFailbackGivesNoNameToAnotherDesksKey`, `TestUnpublishedRevocationAppliesToAContestedIndex` |
| `commands/reinvitation_drops_relay_bar` | Kept | `TestRepeatedImportAppliesCorrections` |
| `commands/rejoin_after_undo_stops_relaying` * | Not ported | `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin` |
| `commands/rejoin_forgets_port` * | Not ported | `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin` |
| `commands/rejoin_ignores_listen_address` | Covered | `TestRelayTestUsesTheListenAddress` |
| `commands/rejoin_takes_api_port` | Covered | `TestJoinRefusesTheAPIPort` |
| `commands/repeated_revoke_outlives_return` | Covered | `TestRepeatedRevocationDoesNotOutliveTheDesksReturn` |
| `commands/restart_resets_fault_ratio` | Covered | `TestFaultShareIsCompleteSoonAfterAStart` |
| `commands/restart_revives_login` * | Not ported | `TestRevocationSurvivesARestart`, `TestSessionWorksWithoutItsDirectory` |
| `commands/restarted_relays_confirm_backup` | Kept | `TestRestoredBackupPublishesNothingBeforeRecover` |
| `commands/restore_over_init_revives_invitations` | Covered | `TestInitHidesNoRestoration` |
| `commands/restored_backup_follows_revoked_relays` | Kept | `TestKeyRefusalRevokesOnlyANodeThatLacksTheRosterInForce`, `TestRestoredRegistryDoesNotAcceptAKey` |
| `commands/restored_desk_publishes_address` | Covered | `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin`, `TestOnlyAnExplicitOfferMakesAMemberARelay` |
| `commands/retired_key_serves_members` | Covered | `TestStoredRosterRetiresTheServicesKey` |
| `commands/returning_relay_undoes_revocation` | Kept | `TestRestoredRegistrySkipsAllSerialsOfACutOffHost` |
| `commands/revocation_exceeds_deadline` * | Not ported | `TestRevocationTakesEffectWithinTwoDelays` |
| `commands/revocation_waits_for_majority` | Ported | `TestNetworkOutlastsFaultsDuringRosterChanges/RevocationWith3Of7RelaysDown` |
| `commands/revoke_misses_fresh_outage` | Ported | `TestServiceInAMinorityChangesNothing/RevocationAloneAtOnce` |
| `commands/revoke_succeeds_in_minority` | Ported | `TestServiceInAMinorityChangesNothing/RevocationWithOneRelay` |
| `commands/revoke_trusts_other_service` | Covered | `TestRevocationNeedsFreshEvidenceFromTheNetwork` |
| `commands/revoked_logins_block_inbox` * | Not ported | `TestRevokedSessionsBlockNoLoginAndTheTableIsBounded` |
| `commands/revoked_majority_accepts_tips` | Kept | `TestReadyNodeReportsTheServicesRefusal`, `TestRefusedCheckInNamesOnlyARosterThatTheRelaysUse` |
| `commands/revoked_majority_without_service` | Covered | `TestRevokedMajorityAcceptsNothingWhileTheServiceIsDown` |
| `commands/revoked_relay_confirms_backup` | Kept | `TestMinorityConfirmsNoRegistryWithoutTheOperator` |
| `commands/rotate_misses_placeholder` | Covered | `TestRotateRefusesANameThatMayBelongToAPlaceholder` |
| `commands/rotating_relay_cannot_return` | Ported | `TestNetworkOutlastsFaultsDuringRosterChanges/RelayMissesItsKeyChangeWhileAnotherIsDown` |
| `commands/running_service_hides_suspension` | Covered | `TestRunningServiceReportsSuspendedInvitations` |
| `commands/second_recover_undoes_own_roster` | Covered | `TestSecondRecoveryAdoptsLaterRostersOfTheAdoptedKey` |
| `commands/send_exits_at_interrupted_status` | Covered | `TestSendRepeatsItsFirstRequest` |
| `commands/short_delay_exceeds_revocation_deadline` | Covered | `TestRevocationTakesEffectWithinTwoOfTheShortestDelays`, `TestRoundThatIsTooLongForTheDelayIsRefused` |
| `commands/shorter_roster_goes_unnoticed` | Kept | `TestCertificateOfAShorterRosterRaisesTheKnownSerial` |
| `commands/slow_backup_blocks_revocation` | Covered | `TestBackupWritesWithoutTheRegistrysLock` |
| `commands/snapshot_ignores_revoke` | Kept | `TestRevocationThatNoRosterCanCarryIsReported` |
| `commands/snapshot_keeps_no_network_flag` | Covered | `TestSnapshotKeepsNoUnusedConfirmationThatTheNetworkIsGone` |
| `commands/snapshot_reuses_signing_range` | Covered | `TestSnapshotSharesNoSerialsWithALaterSigningKey` |
| `commands/snapshot_revives_invitations` * | Not ported | `TestEachCancellationCausesARosterThatASnapshotLacks`, `TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork` |
| `commands/snapshot_revokes_readmitted_desk` | Covered | `TestSnapshotKeepsADeskThatReturnedAfterItsRevocation` |
| `commands/snapshot_revokes_reinvited_desk` | Covered | `TestSnapshotKeepsADeskThatJoinedAfterItsRevocation` |
| `commands/snapshot_undoes_revocation` * | Not ported | `TestSnapshotNeitherPublishesNorAdmitsWithoutTheNetwork`, `TestRecoveryTellsRostersOfOneSerialApart` |
| `commands/snapshot_without_evidence` | Covered | `TestChainOrdersTheOperator`, `TestSnapshotThatNoRosterContradictsRevivesNoInvitation` |
| `commands/stale_draft_becomes_new_key` | Covered | `TestDraftOfAnotherInvitationIsNotReused` |
| `commands/stale_relay_serves_revoked_desk` | Covered | `TestNodeServesNoMessageWhileAConflictingRosterIsInForce` |
| `commands/stolen_key_blocks_recovery` | Covered | `TestStolenKeyThatKeepsPublishingIsRetired` |
| `commands/strict_send_ignores_small_network` | Covered | `TestStrictSendChecksTheNetworkOfANodeThatWaitedForItsKey` |
| `commands/suspension_blocks_withdrawal` | Covered | `TestSuspendedDeskCanWithdrawItsOfferToRelay` |
| `commands/tail_never_reaches_end` * | Not ported | `TestReadToEndStopsAtTheEndOfItsStart` |
| `commands/token_key_skips_week` * | Not ported | `TestRosterThatSpansTheWeeksEndSkipsNoTokenKey` |
| `commands/undo_registers_untested_port` | Covered | `TestJoinAfterAnUndoRegistersNoUntestedPort` |
| `commands/unprinted_import_marks_desks_old` | Covered | `TestImportThatPrintedNothingMarksNoDeskAsInvited` |
| `commands/unspread_key_changes_stall_network` | Kept | `TestRelaysThatWaitForTheirNewKeysCountAsReachable` |
| `commands/unspread_roster_reaches_new_desk` | Kept | `TestCheckInReportsARosterThatNoRelayHas`, `TestPendingKeyFetchesNoUnsentRoster` |
| `commands/unspread_roster_splits_network` | Ported | `TestServiceInAMinorityChangesNothing/NewRelaysAloneAtOnce` |
| `commands/upgrade_keeps_unsafe_overrides` * | Not ported | `TestStoredOverridesBlockNoRevocationAndBreakNoPromise` |
| `commands/upgrade_lacks_relay_count` | Kept | `TestCheckInTakesAMissingRelayCountFromTheRoster` |
| `commands/waiting_inbox_denies_stored_tips` | Covered | `TestInboxSearchWaitsForANodeWithoutALog`, `TestInboxReportsATipForAWaitingNodeAsNotSent` |
| `commands/waiting_node_denies_stored_tip` * | Not ported | `TestWaitingNodeDeniesNoStoredBroadcast`, `TestFollowReturnsRefusal` |
| `commands/withheld_roster_blocks_senders` | Covered | `TestStaleNodeFetchesTheRosterFromTheService`, `TestKeyChanges` |
| `commands/wrong_clock_activates_roster_after_gap` | Kept | `TestPreviousRosterIsInForceOnlyInItsRoundsAndWithoutASkippedSerial` |
| `core/backward_step_blocks_catch_up` | Ported | `TestPromisesHoldWithWrongClocks/StepBackDuringAnAbsence` |
| `core/backward_step_causes_false_gap` | Ported | `TestPromisesHoldWithWrongClocks/StepBackAfterARemoval` |
| `core/bad_key_page_stops_delivery` | Covered | `TestParityRestoresOneBlockOfRemovedKeys` |
| `core/closure_keeps_renewal_key` | Covered | `TestClosureWithPendingTipsClaimsNoErasedKey` |
| `core/closure_reported_before_write` * | Not ported | `TestRepeatedClosureSharesTheResultOfTheUnstoredOne`, `TestUnstoredChangeOfAChannelCausesNoDefiniteRefusal` |
| `core/colluders_choose_diagnosis` | Ported | `TestFaultIsNotMisattributed/DesksReachAFifthOfTheRelaysByTCP` |
| `core/complete_log_gets_gap_and_loses_channel` | Ported | `TestCompleteLogHasNoGap/ShortRetentionAt3Of6` |
| `core/crash_after_acceptance_keeps_id` * | Not ported | `TestAcceptanceFromBeforeACrashCountsAsReported`, `TestAcceptanceThatIsReportedDuringTheStopIsConcealed` |
| `core/crash_loses_erasure_reserve` | Covered | `TestCrashDuringAnExchangeKeepsTheReserve` |
| `core/declined_tip_is_erased_and_blocks_feed` * | Ported | `TestStoredTipIsAccepted/FeedLosesCellsAndOthersRestart` |
| `core/declined_tip_leaves_no_gap` * | Ported | `TestAcceptedTipReachesEveryDesk/SuccessorOfARemovedTipAtReturningRelays` |
| `core/deferred_tip_expires_unsent` | Covered | `TestBroadcastIsSentIfAnOutageEndsAfterItsFirstVersionHasExpired`, `TestBroadcastThatNeverLeftIsSentHoweverLongItHasWaited` |
| `core/earlier_gap_fails_tips_after_step` | Ported | `TestPromisesHoldWithWrongClocks/StepBackToBeforeAGap` |
| `core/early_proof_shortens_gap` | Ported | `TestMissedTipLeavesAGap/TwoRemovalsDuringATCPOutage` |
| `core/expired_stamp_is_stored_after_step` | Covered | `TestExpiredStampStaysExpiredAfterACrashAndAClockStep`, `TestExpiryOfAStampIsStoredBeforeItIsReported` |
| `core/expired_version_blocks_channel` | Ported | `TestAcceptedTipReachesEveryDesk/DeliveredVersionOfThePredecessorHasExpired` |
| `core/expired_version_gives_needless_gap` | Kept |  |
| `core/expiry_claim_gives_complete_logs_a_gap` | Ported | `TestCompleteLogHasNoGap/AllNodesReturnAfter30Hours` |
| `core/expiry_during_catch_up_leaves_no_gap` | Ported | `TestAcceptedTipReachesEveryDesk/TipsExpireDuringTheCatchUp` |
| `core/failed_anonymous_tips_starve_others` * | Ported | `TestStoredTipIsAccepted/FailedSyncsAndCutOff` |
| `core/failed_renewal_loses_successor` | Ported | `TestStoredTipIsAccepted/CellsLostFor26Hours` |
| `core/fast_clock_dates_log_in_future` | Ported | `TestPromisesHoldWithWrongClocks/FastClockGainsItsMajorityUnderLoad` |
| `core/feed_backlog_keeps_network_strict` | Ported | `TestRationingEndsBelowTheLimit/BacklogWithRetriesAfter2Seconds` |
| `core/feeds_stay_throttled_below_threshold` | Ported | `TestRationingEndsBelowTheLimit/LoadOf80PercentAfterABurst` |
| `core/forgotten_hours_drop_new_tips` | Ported | `TestPromisesHoldWithWrongClocks/DateFourDaysAheadFor200Seconds` |
| `core/half_of_logs_lost_without_gap` * | Ported | `TestCompleteLogHasNoGap/HalfOfTheLogsErased` |
| `core/hanging_outbox_raises_no_warning` | Ported | `TestNodeReportsAndOutlastsDiskFaults/HangingSyncOfTheNonceFile` |
| `core/hanging_sync_raises_no_warning` * | Ported | `TestNodeReportsAndOutlastsDiskFaults/HangingSyncsOfTheLog` |
| `core/hanging_syncs_lose_accepted_tip` * | Unproven | `SyncsHangAt8Of14` |
| `core/hanging_syncs_outside_the_neighbors` | Ported | `TestMinorityAcceptsNothing/SyncsHangOutsideTheNeighbors` |
| `core/kept_version_is_delivered_once` | Kept |  |
| `core/key_repair_blocks_retention` | Ported | `TestNodeReportsAndOutlastsDiskFaults/FullDiskWithAZeroedKeyFile` |
| `core/late_feeds_keep_network_strict` | Ported | `TestRationingEndsBelowTheLimit/BacklogWithRetriesAfter30Seconds` |
| `core/late_tip_expires_without_gap` | Ported | `TestAcceptedTipReachesEveryDesk/TipExpiresSoonAfterItsAcceptance` |
| `core/live_backup_loses_keys` | Ported | `TestReaderGetsEachTipOnceAndInOrder/BackupDuringTheRemovalOfAllTips` |
| `core/live_backup_rejects_earlier_cursor` | Ported | `TestReaderGetsEachTipOnceAndInOrder/BackupWhoseManifestPrecedesARemoval` |
| `core/live_backup_reorders_channel` | Ported | `TestReaderGetsEachTipOnceAndInOrder/BackupDuringTheRemovalOfAChannelsStart` |
| `core/machine_snapshot_reuses_sequence` | Ported | `TestRestoredSenderForksNoChannel/MachineSnapshotRestoredAfterAGap` |
| `core/majority_step_allows_replays` | Covered | `TestRelayForwardsNoReplayAfterAMajorityStepsBack`, `TestRestartedRelayForwardsNoReplayAfterAMajorityStepsBack` |
| `core/minority_time_dates_log_in_future` | Ported | `TestPromisesHoldWithWrongClocks/OnlyNeighborIsFiveHoursAhead` |
| `core/minority_time_reorders_channel` | Ported | `TestPromisesHoldWithWrongClocks/OnlyNeighborOffersASkippedTipWithYesterdaysTime` |
| `core/new_desk_restart_adds_false_gap` | Ported | `TestCompleteLogHasNoGap/RestartOfANewDesk` |
| `core/other_writer_takes_erasure_reserve` | Ported | `TestFullDiskKeepsNoTraceOfASender/FeedIsRefusedMeanwhile` |
| `core/read_outage_fails_unsent_feed` | Ported | `TestStoredTipIsAccepted/UnsentFeedAndReadErrors` |
| `core/ready_precedes_first_entries` | Ported | `TestAcceptedTipReachesEveryDesk/ReadyDeskServesTheHistoryDespiteSlowSyncs` |
| `core/refilled_logs_fail_delivered_tip` | Ported | `TestStoredTipIsAccepted/RelaysRefillTheirLogs` |
| `core/refilled_logs_keep_claiming_loss` | Ported | `TestCompleteLogHasNoGap/OldLogsErasedInTurn` |
| `core/removal_before_key_repair_duplicates_tips` * | Ported | `TestReaderGetsEachTipOnceAndInOrder/DamagedKeyFileAndLowerRetention` |
| `core/removed_tip_is_accepted` | Kept |  |
| `core/reserve_too_small_for_key_files` | Ported | `TestNodeReportsAndOutlastsDiskFaults/FullDiskWithKeyFilesOf8Hours` |
| `core/restart_after_gap_adds_false_gap` | Ported | `TestCompleteLogHasNoGap/RestartAfterATrueGap` |
| `core/restart_after_live_backup_rejects_cursors` | Ported | `TestReaderGetsEachTipOnceAndInOrder/BackupDuringAKeyFlushAndALaterRestart` |
| `core/restart_disables_feed_resend` * | Ported | `TestStoredTipIsAccepted/FeedLosesCellsAndSenderRestarts` |
| `core/restart_forgets_gap_of_renewed_tip` | Kept |  |
| `core/restart_lists_channel_as_exhausted` | Covered | `TestOutdatedLengthLimitAtStartEndsNoChannel` |
| `core/restarted_relay_forwards_replays` | Covered | `TestRestartedRelayForwardsNoReplayAfterAMajorityStepsBack` |
| `core/restored_pending_tip_forks_after_gap` | Ported | `TestRestoredSenderForksNoChannel/PendingTipRestoredAfterAGap` |
| `core/retention_leaves_disk_full` | Ported | `TestNodeReportsAndOutlastsDiskFaults/BurstExceedsTheDisk` |
| `core/retries_shorten_deferral` | Covered | `TestManyArrivalsDoNotShortenTheDeferralAfterAnOutage` |
| `core/revoked_desk_keeps_tips_pending` * | Not ported | `TestRevocationEndsTheWaitUnlessAKeyIsPending` |
| `core/short_clock_step_misdates_tips` | Ported | `TestPromisesHoldWithWrongClocks/RepeatedStepsOf55Seconds` |
| `core/short_outage_names_sender` | Covered | `TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterAShortOutage` |
| `core/short_retention_fails_delivered_tips` | Ported | `TestStoredTipIsAccepted/HistoryOf10Seconds` |
| `core/short_stall_counts_as_overload` | Ported | `TestRationingEndsBelowTheLimit/AllLinksStallAt40Percent` |
| `core/slow_clock_removes_fetched_tips` | Ported | `TestPromisesHoldWithWrongClocks/SlowClockFetchesNewTips` |
| `core/slow_link_skips_deferral` | Covered | `TestNodeWithoutTreesRenewsNothingBeforeItsDeferral` |
| `core/slow_syncs_count_as_failure` | Ported | `TestNodeReportsAndOutlastsDiskFaults/SlowSyncsAreNoFailure` |
| `core/slow_syncs_refuse_feed` | Kept |  |
| `core/slow_withdrawals_delay_tip` | Kept |  |
| `core/small_log_fails_delivered_feed` | Ported | `TestStoredTipIsAccepted/HistoryOf1MiB` |
| `core/stale_denial_hides_gap` | Ported | `TestMissedTipLeavesAGap/DesksReturnAtTheMomentOfTheRemoval` |
| `core/stale_mark_skips_history` * | Ported | `TestAcceptedTipReachesEveryDesk/RestartDuringASlowCatchUp` |
| `core/step_back_after_loss_repeats_gaps` | Ported | `TestPromisesHoldWithWrongClocks/StepBackWithAllLogsErased` |
| `core/two_neighbors_stop_acceptance` | Obsolete | Acceptance no longer waits for neighbors' frames |
| `core/two_returning_relays_lose_channels` | Ported | `TestCompleteLogHasNoGap/ShortRetentionAt5Of9` |
| `core/two_short_absences_cause_gap` * | Ported | `TestCompleteLogHasNoGap/TwoAbsencesWithinTheHistory` |
| `core/undecided_relays_confirm_each_other` | Ported | `TestCompleteLogHasNoGap/NineSmallRelaysJoinFour` |
| `core/unopenable_key_file_prevents_start` | Ported | `TestNodeReportsAndOutlastsDiskFaults/UnopenableKeyFile` |
| `core/wall_step_splits_network_time` | Ported | `TestPromisesHoldWithWrongClocks/HalfOfTheClocksStepBy30Seconds` |
| `core/withheld_tip_fails_before_expiry` | Covered | `TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterALongOutage` |
| `core/wrong_clock_at_start_activates_roster` | Kept | `TestActivationByTheLocalClockIsConfirmedOrUndonePromptly` |
| `history/clock_step_defeats_stamp` | Covered | `TestBackwardStepOfTheWallClockMakesNoStampYounger` |
| `history/failed_predecessors_block_feed` * | Ported | `TestStoredTipIsAccepted/PendingFeedCutOffBeyondHistory` |
| `history/full_disks_reported_as_udp_blocked` * | Ported | `TestNodeReportsAndOutlastsDiskFaults/FullDisksAtMostRelays` |
| `history/liars_keep_desk_not_ready` * | Not ported |  |
| `history/read_outage_erases_delivery_keys` * | Ported | `TestReaderGetsEachTipOnceAndInOrder/ReadErrorsDuringARemoval` |
| `history/refilled_logs_claim_false_removal` | Ported | `TestCompleteLogHasNoGap/FullLogsErasedInTurn` |
| `history/sequential_disk_loss_causes_gap` * | Ported | `TestCompleteLogHasNoGap/AllOtherDisksErasedInTurn` |
| `history/step_with_restart_defeats_stamp` | Covered | `TestClockStepWithARestartMakesNoStampYounger`, `TestStampAgesByTheUptimeOfAnEarlierProcess` |
| `history/tcp_drop_minority_accepts` | Ported | `TestMinorityAcceptsNothing/TCPDroppedAroundMostNeighbors` |
| `history/unconfirmable_tips_block_feeds` | Ported | `TestStoredTipIsAccepted/RunningFeedCutOffBeyondHistory` |
| `host/blocked_log_stops_node` * | Not ported | `TestNodeRunsAndStopsWhileStandardErrorIsBlocked`, `TestBlockedLogOutputBlocksNoWriter` |
| `host/root_command_stops_operator` * | Not ported | `TestRootWritesNoFileBesideThoseOfAnotherUser` |
| `large/channel_senders_named` | Kept | `TestWindowControls`, `TestWindowsAfterAWithheldReleaseAreInferred` |
| `large/closed_connection_cancels_broadcast` | Ported | `TestCompleteRequestIsBroadcast/ConnectionClosedAmong1000Members` |
| `large/cover_windows_synchronized` * | Not ported | `TestCoverWindowsEndInEveryRoundAfterARosterUpdate` |
| `large/crash_restart_ends_channel` | Ported | `TestChannelOutlastsARestart/Among1000Members` |
| `large/failed_bursts_ignored_for_windows` * | Not ported | `TestBurstsAreCountedAndForcedToFail`, `TestPoolsOfTheLogFollowARosterUpdate` |
| `large/immediate_restart_ends_channel` * | Ported | `TestChannelOutlastsARestart/Among1000Members` |
| `large/large_first_batch_stalls_network` | Kept | `TestLargeSecondRosterWaitsForFirstContact` |
| `large/new_channel_charged_for_earlier_outage` * | Ported | `TestChannelOutlastsARestart/Among1000Members` |
| `large/sequence_reused_after_growth` * | Ported | `TestRestoredSenderForksNoChannel/RestoredAfterGrowthTo1000Members` |
| `large/shrunk_network_keeps_large_rules` * | Ported | `TestChannelOutlastsARestart/Among1000Members` |
| `new/ansi_tip_is_sent_without_warning` * | Not ported |  |
| `new/event_source_fails_while_joining` * | Not ported |  |
| `new/first_join_cannot_map_port` * | Not ported |  |
| `new/lost_port_forwarding_is_unreported` * | Not ported |  |
| `new/spreadsheet_footer_becomes_desk` * | Not ported |  |
| `new/udp_rate_limit_blocks_acceptance` * | Ported | `TestSlowDeskSendsAndCatchesUp/RouterLimitsUDPBursts` |
| `new/unconfirmed_invitations_have_no_metric` * | Not ported |  |
| `new/user_namespace_node_is_refused` * | Not ported |  |
| `operator/damaged_roster_spoils_backups` * | Not ported | `TestBackupHasAValidRoster` |
| `operator/desk_rotated_twice` * | Not ported | `TestKeyChanges` |
| `operator/desk_stranded_by_key_rotations` * | Not ported | `TestKeyChanges` |
| `operator/directory_rotated_twice` * | Not ported | `TestSecondDirectoryRotationKeepsThePublishedKey` |
| `operator/directory_rotation_interrupted` * | Not ported | `TestKeyChanges` |
| `operator/failed_command_is_stored` * | Not ported | `TestCommandThatCannotWriteTheRevisionChangesNothing` |
| `operator/free_list_destroys_records` * | Not ported | `TestDamagedRegistryGivesAnErrorOrTheStoredState`, `TestDamagedFreeListIsReportedBeforeAnyWrite` |
| `operator/import_ignores_corrections` * | Not ported | `TestRepeatedImportAppliesCorrections` |
| `operator/init_hides_restoration` * | Not ported | `TestInitHidesNoRestoration` |
| `operator/recover_before_start_forks_network` * | Not ported | `TestBackupWithoutARosterIsNotRecoveredAlone` |
| `operator/recover_before_start_panics` * | Not ported | `TestServiceWithoutARosterTakesTheOneThatRecoverImports` |
| `operator/registry_damage_is_silent` * | Not ported | `TestDamagedElementCountDropsNoDesk`, `TestDamagedKeyOrClaimIsReported` |
| `operator/rejoin_publishes_address` * | Not ported | `TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin` |
| `operator/renew_cancels_join` * | Not ported | `TestRenewalKeepsACompletedJoin` |
| `operator/restore_reinvites_revoked_desk` * | Not ported | `TestImportAfterARestorationInvitesNoRevokedDesk` |
| `operator/revocation_below_1000_blocked` * | Not ported | `TestStoredOverridesBlockNoRevocationAndBreakNoPromise` |
| `operator/revoked_reads_through_full_relay` * | Not ported | `TestRosterIsAppliedWhileItCannotBeStored` |
| `operator/rotation_blocks_revocations` * | Not ported | `TestLastRelaysKeepRelayingUntilAnotherHasJoined` |
| `operator/set_ignores_small_network` * | Not ported | `TestSetChecksTheLoadOfASmallNetworkAndTheFaultBound` |
| `operator/undo_revives_replaced_key` * | Not ported | `TestUndoRevivesNoReplacedOrRevokedKey` |
| `operator/upgrade_blocks_publication` * | Not ported | `TestStoredOverridesBlockNoRevocationAndBreakNoPromise`, `TestRevocationThatNoRosterCanCarryIsReported` |
| `overload/burst_lowers_threshold` * | Ported | `TestRationingEndsBelowTheLimit/LoadOf80PercentAfterABurst` |
| `overload/catch_up_never_ends` * | Ported | `TestSlowDeskSendsAndCatchesUp/10MbitAtThePeakRate` |
| `overload/distant_desk_never_sends` * | Not ported | `TestDistantDeskSendsOrAnswersBusy` |
| `overload/feed_bursts_deadlock_network` * | Unproven | `TwoBurstsOf22Feeds` |
| `overload/live_orphans_starve_catch_up` | Unproven | `1600KbitWithChannels` |
| `overload/long_round_trip_reported_as_udp_blocked` * | Not ported | `TestEachCauseIsNamedWhateverOneRelayClaims` |
| `overload/new_tips_wait_for_catch_up` | Ported | `TestSlowDeskSendsAndCatchesUp/NewTipPrecedesOtherHistory` |
| `overload/slow_downlink_collapses` * | Unproven | `800KbitWithSingleTips` |
| `overload/slower_downlink_collapses` | Unproven | `800KbitWithSingleTips` |
| `overload/stale_bitmap_stops_senders` * | Ported | `TestStoredTipIsAccepted/OutdatedBitmapOfAKilledMonitor` |
| `overload/zero_threshold_outlasts_setting` * | Ported | `TestRationingEndsBelowTheLimit/ThresholdReturnsFromZero` |
| `peers/all_neighbors_collude` | Kept |  |
| `peers/blocked_decline_stops_acceptance` * | Not ported |  |
| `peers/chosen_ids_fake_overload` * | Not ported | `TestChosenIDsDoNotFakeALastingOverload` |
| `peers/expired_keys_cause_time_gap` | Kept |  |
| `peers/liars_make_senders_spend_tokens` | Kept |  |
| `peers/original_successor_repeats_id` | Kept |  |
| `peers/orphans_counted_repeatedly` * | Not ported |  |
| `peers/orphans_fill_repair_slots` * | Not ported |  |
| `peers/reconnection_blocks_tip` | Kept |  |
| `peers/repeated_withdrawal_blocks_tip` * | Not ported |  |
| `peers/slow_reads_stall_catch_up` | Ported | `TestNodeReportsAndOutlastsDiskFaults/SlowReadsOfAKeyFile` |
| `peers/stale_decline_loses_tip` * | Not ported |  |
| `peers/stored_gap_splits_network` * | Not ported |  |
| `peers/three_forgers_cause_time_gaps` | Kept |  |
| `peers/unsupplied_roster_stalls_desks` | Covered | `TestRosterThatOneLinkOffersAndNeverSuppliesIsNotInForce` |
| `receiver/channel_gap_limit_blocks_node` * | Unproven | `SuccessorsOf33300RemovedTips` |
| `receiver/failed_key_read_duplicates_tips` * | Ported | `TestReaderGetsEachTipOnceAndInOrder/ReadErrorsOfAKeyFile` |
| `receiver/failed_read_raises_no_warning` * | Ported | `TestNodeReportsAndOutlastsDiskFaults/FailedReadsOfAReader` |
| `receiver/inbound_limit_starves_desks` * | Ported | `TestAcceptedTipReachesEveryDesk/FourRelaysServe76Desks` |
| `receiver/large_tcp_minority_loses_tips` | Ported | `TestMinorityAcceptsNothing/TCPResetAt12Of25` |
| `receiver/mixed_retention_never_ready` * | Ported | `TestCompleteLogHasNoGap/ShortRetentionAt4Of12With3Down` |
| `receiver/new_relays_drop_old_channel` * | Ported | `TestAcceptedTipReachesEveryDesk/SuccessorOfARemovedTipAt18NewRelays` |
| `receiver/read_outage_truncates_synced_entries` * | Ported | `TestReaderGetsEachTipOnceAndInOrder/ReadErrorsDuringRecovery` |
| `receiver/returning_relays_deny_gap` * | Ported | `TestMissedTipLeavesAGap/RelaysReturnAsOthersStop` |
| `receiver/short_pause_misses_tip_without_gap` | Ported | `TestMissedTipLeavesAGap/ShortPauseBeyondTheHistory` |
| `receiver/slow_skips_delay_tips` * | Ported | `TestAcceptedTipReachesEveryDesk/SuccessorsOf6300RemovedTips` |
| `receiver/tcp_drop_minority_loses_tips` | Ported | `TestMinorityAcceptsNothing/TCPDroppedAt20Of60` |
| `receiver/tcp_partition_loses_tips` * | Ported | `TestAcceptedTipReachesEveryDesk/TCPPartition` |
| `receiver/tcp_reset_minority_accepts` | Ported | `TestMinorityAcceptsNothing/TCPResetAt8Of24` |
| `sender/acceptance_during_stop_not_erased` | Covered | `TestAcceptanceFromBeforeACrashCountsAsReported`, `TestAcceptanceThatIsReportedDuringTheStopIsConcealed` |
| `sender/backup_before_upgrade_reuses_sequence` | Kept | `TestOverwrittenNonceFileMarksAnOutboxWithoutANonceAsRestored`, `TestOutboxWithoutANonceIsRestoredIfItWasCreatedAfterItsLastChange` |
| `sender/close_reports_no_pending_after_restart` * | Not ported | `TestClosureCountsThePendingBroadcastsOfAnExhaustedChannelAfterARestart` |
| `sender/closed_channel_tag_stays_on_disk` * | Not ported | `TestClosureErasesTheTagOfFinalBroadcastsAndKeepsTheirKeys`, `TestFailedClosureErasesNoRecord` |
| `sender/closed_feed_blocks_tips_after_restart` * | Ported | `TestStoredTipIsAccepted/EndedFeedAndRestart` |
| `sender/closure_after_restart_keeps_tag` | Covered | `TestTagOfAnExhaustedChannelGoesWithItsLastRecordOrItsClosure` |
| `sender/damaged_record_reuses_sequence` * | Ported | `TestRestoredSenderForksNoChannel/OldOutboxAndDamagedRecord` |
| `sender/exhausted_name_silently_reopens` * | Not ported | `TestExhaustedNameOutlastsAFullChannelTableUntilItIsClosed`, `TestNewNameIsRefusedAtTheLimitOfExhaustedNames` |
| `sender/failed_directory_sync_stops_sender` * | Not ported | `TestWriteWithAnUnknownOutcomeIsRepeatedUntilItSucceeds` |
| `sender/feed_takes_tokens_from_tips` * | Unproven | `PendingFeedLeavesTokensForTips` |
| `sender/fresh_tip_fails_after_restart` * | Ported | `TestStoredTipIsAccepted/NewDeskRestartsAfterItsFirstTip` |
| `sender/full_disk_keeps_accepted_tip` * | Not ported | `TestFullDiskAllowsAnErasureButNoNewRecord`, `TestAcceptanceIsReportedOnlyOnceItIsStored` |
| `sender/later_lookup_postpones_erasure` * | Not ported | `TestAcceptanceFromBeforeACrashCountsAsReported`, `TestAcceptanceThatIsReportedDuringTheStopIsConcealed` |
| `sender/new_channel_ends_for_older_gap` * | Ported | `TestChannelOutlastsARestart/OpenedAfterAGap` |
| `sender/restart_spends_erasure_reserve` | Ported | `TestFullDiskKeepsNoTraceOfASender/ClosureAfterRestarts` |
| `sender/send_duplicates_after_restore` | Covered | `TestOutboxGenerationChangesOnlyWithALossOrRestoration`, `TestOnlyARecentStampOfThisLogStores` |
| `sender/slow_reads_prolong_channel_check` * | Ported | `TestNodeReportsAndOutlastsDiskFaults/SlowReadsAfter12000MissedTips` |
| `sender/terminal_hangup_skips_erasure` * | Not ported | `TestRepeatedSignalDoesNotSkipTheCleanUp` |
| `sender/unsent_feed_accepted_after_read_errors` * | Ported | `TestStoredTipIsAccepted/UnsentFeedAndReadErrorsAndRestart` |
| `specs/chained_channel_false_violation` * | Not ported | `TestDrainLimitStartsAgainWithEachChainedSubmission` |
| `specs/check_accepts_partial_records` * | Not ported | `TestSampledStreamsCatchWeakNetwork` |
| `specs/check_ignores_interrupt` * | Not ported | `TestCheckAndPlanEndWhenInterrupted` |
| `specs/check_ignores_missing_start` | Covered | `TestMissingStartOfAHostIsRefused` |
| `specs/check_overlapping_faults` * | Not ported | `TestOverlappingOutsideFaultsEndTogether` |
| `specs/explicit_settings_are_ignored` * | Not ported | `TestExplicitZeroIsNotReplacedByADefault`, `TestFanoutOverrideKeepsExplicitLayers` |
| `specs/failed_bursts_spare_channels` * | Not ported | `TestBurstsAreCountedAndForcedToFail` |
| `specs/inline_fault_keys_are_ignored` | Covered | `TestInlineFaultRefusesAKeyOfAnotherKind` |
| `specs/linked_record_directory` * | Not ported | `TestRecordDirectoryMayBeASymbolicLink` |
| `specs/matrix_hides_violations` | Covered | `TestViolationDecidesTheExitCode` |
| `specs/output_error_hides_violation` | Covered | `TestViolationDecidesTheExitCode` |
| `specs/overlapping_faults_are_dropped` * | Not ported | `TestDiskFaultOutlastsAnEarlierOneThatItOverlaps`, `TestFaultThatMissesStoppedPeersIsListed` |
| `specs/plan_without_adversary_has_nan` * | Not ported | `TestModelAndPlanPrintText` |
| `specs/quiet_copies_count_as_retries` * | Not ported | `TestBurstsAreCountedAndForcedToFail` |
| `specs/roster_damage_stalls_running_node` * | Not ported | `TestRosterDoesNotDependOnItsFileAfterTheRead` |
| `specs/roster_update_blinds_adversary` * | Not ported | `TestPoolsOfTheLogFollowARosterUpdate`, `TestBurstsAreCountedAndForcedToFail` |
| `specs/run_ignores_corrupt_directory` * | Not ported | `TestCorruptDirectoryRunsTheAdversaryCommand` |
| `specs/sim_ends_before_sender_restart` * | Not ported | `TestRunWaitsForTheRestartOfKilledSenders` |
| `specs/slow_sync_strands_directory` * | Not ported | `TestOperatorCommands`, `TestKeyChanges` |
| `specs/unreadable_roster_crashes_node` * | Not ported | `TestRosterDoesNotDependOnItsFileAfterTheRead` |
| `specs/wildcard_metrics_stops_operator` * | Not ported | `TestWildcardMetricsAddressMayHaveTheDefaultPort` |
