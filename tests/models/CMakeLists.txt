# Searches models/MODEL.pml with the macros in ARGN. models/check_model.sh lists the values of `expected`.
function(add_model_test model expected)
  string(JOIN . name model ${model} ${ARGN} ${expected})
  add_test(NAME ${name} COMMAND ${PROJECT_SOURCE_DIR}/models/check_model.sh
                                ${PROJECT_SOURCE_DIR}/models/${model}.pml ${expected} ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS models TIMEOUT 600)
  # A complete search takes longest, so it starts first.
  if(expected STREQUAL "verified")
    set_tests_properties(${name} PROPERTIES COST 100)
  endif()
endfunction()

# Each macro in ARGN selects a broken variant that must violate `property`.
function(add_broken_variants model property)
  foreach(variant IN LISTS ARGN)
    add_model_test(${model} ${property} ${variant})
  endforeach()
endfunction()

add_model_test(leases verified)
add_model_test(leases verified PIPELINE_TO_CLIENT)
add_model_test(leases verified ABSENT_NAME)
add_broken_variants(leases no_stale_cached_value ACCEPT_OLD_TERM COUNT_FROM_RECEIPT ACCEPT_FIRST_LOOP)
add_model_test(leases no_stale_client_cache ABSENT_NAME UNREGISTER_BEFORE_RECALL)
add_broken_variants(leases no_stale_client_cache NO_WAIT_AFTER_FAILOVER GRANT_UNREGISTERED UNREGISTER_LIVE_HOLDER
  SKIP_REVOKE UNNESTED_CLIENT_LEASE RENEW_PAST_REVOKE OMIT_REVOKED_KEYS FORGET_EARLIER_INCARNATION
  FORGET_REMOVED_LOOP)
add_broken_variants(leases lost_recall_ends_within_a_lease RENEW_PAST_RECALL)

add_model_test(lower_bound verified)
add_broken_variants(lower_bound lower_bound_holds NARROW_ON_CHOWN FORGET_LOWER_BOUND SURVIVE_ANY_CHMOD
  RECORD_JOINED_PERMISSIONS WRITE_AFTER_ANY_INVALIDATION OMIT_BOUND_FROM_REASSERTION)
add_broken_variants(lower_bound cached_value_is_current READ_BOUND_AS_VALUE)
add_broken_variants(lower_bound invalidation_admits_its_writer NO_SECOND_INVALIDATION)

add_model_test(totals verified)
add_model_test(totals verified GATHER)
add_broken_variants(totals totals_are_exact
  COUNT_REPORT_TWICE NO_VERSION_CHECK REPORT_UNCOMMITTED ACKNOWLEDGE_BEFORE_COMMIT CLEAR_AFTER_OLD_REPORT)
add_model_test(totals verified ROLLUP)
add_model_test(totals totals_are_exact ROLLUP PREDICTION_SHARES_VERSION)
add_model_test(totals totals_are_exact ROLLUP PREDICT_BEFORE_COMMIT)
add_model_test(totals gather_is_fresh GATHER JOIN_RUNNING_GATHER)

add_model_test(lock_order verified)
add_model_test(lock_order verified KEY_COUNT=2)
add_model_test(lock_order progress)
add_model_test(lock_order progress KEY_COUNT=2)
add_broken_variants(lock_order deadlock WRONG_ORDER)
add_broken_variants(lock_order starvation TRY_FOREVER)
add_broken_variants(lock_order commit_holds_its_locks TRUST_UNPREPARED_LOCKS)
add_model_test(lock_order starvation KEY_COUNT=2 UNFAIR_QUEUE)

add_model_test(two_phase_commit verified)
add_broken_variants(two_phase_commit applied_at_most_once ACCEPT_ENDED_TERM)
add_broken_variants(two_phase_commit commit_is_never_lost
  ACKNOWLEDGE_WITHOUT_LEASE ACKNOWLEDGE_BEFORE_COMMIT VOTE_BEFORE_COMMIT PRESUME_ABORT_WHILE_RUNNING)

add_model_test(parallel_commit verified)
add_model_test(parallel_commit verified CHMOD)
add_model_test(parallel_commit verified GATHER)
add_broken_variants(parallel_commit applied_at_most_once VOLATILE_BAR BAR_ONLY_IF_MISSING)
add_broken_variants(parallel_commit outcome_is_unique
  ACKNOWLEDGE_BEFORE_STAGE VOLATILE_ABORT RESOLVE_BEFORE_COMMIT DEPOSED_SUCCESSOR_ABORTS)
add_model_test(parallel_commit permitted_at_commit CHMOD SKIP_PERMISSION_CHECK)
add_model_test(parallel_commit gather_is_fresh GATHER PENDING_WITHOUT_LEASE)
add_model_test(parallel_commit gather_is_fresh GATHER PENDING_UNTIL_DECISION)
add_model_test(parallel_commit gather_is_fresh GATHER KEEP_SNAPSHOT)

add_model_test(last_agent verified)
add_broken_variants(last_agent name_has_inode SEND_BEFORE_STAGE NO_BAR ACCEPT_EARLIER_REPLY KEEP_BRANCH_AFTER_REFUSAL)
add_broken_variants(last_agent outcome_is_unique CHECK_LINK_BEFORE_BAR VOLATILE_ABORT)
add_broken_variants(last_agent commit_is_durable REPLY_BEFORE_COMMIT RESOLVE_BEFORE_COMMIT)
add_broken_variants(last_agent removed_at_most_once IGNORE_EARLIER_COPY)
add_broken_variants(last_agent cut_is_consistent CUT_IGNORES_LINK)

add_model_test(rename_batch verified)
add_broken_variants(rename_batch applied_at_most_once IGNORE_STORED_RESULT STORE_RESULT_AT_DESTINATION)
add_broken_variants(rename_batch refused_never_applies IGNORE_WITHDRAWAL WITHDRAW_WHILE_PREPARED)
add_broken_variants(rename_batch acknowledged_is_committed REPORT_BEFORE_DECISION)
add_broken_variants(rename_batch replaced_inodes_are_removed PLAN_MEMBERS_INDEPENDENTLY)

add_model_test(chained_mutation verified)
add_broken_variants(chained_mutation applied_at_most_once
  VOID_ON_PATH_SHARD VOLATILE_VOID VOID_WHILE_RUNNING VOID_WHILE_PREPARED)

add_model_test(grant_return verified)
add_broken_variants(grant_return no_stale_cache ACCEPT_EARLY_GRANT QUEUE_RETURN)

add_model_test(forwarded_lookup verified)
add_broken_variants(forwarded_lookup binding_is_current FORWARD_WHILE_PREPARED FORWARD_WITHOUT_LEASE)
add_broken_variants(forwarded_lookup value_is_current
  SKIP_ANY_PREPARED_WRITER READ_WITHOUT_LEASE ACCEPT_REPLY_OF_EARLIER_CALL)
add_broken_variants(forwarded_lookup bound_name_is_found VANISHED_MEANS_ABSENT)
add_broken_variants(forwarded_lookup deadlock NO_TIMEOUT)

add_model_test(restart verified)
add_broken_variants(restart one_leader_per_term
  VOTE_BEFORE_CONFIRMATION MAJORITY_RECOVERY CONFIRM_WITHOUT_QUORUM COUNT_REBUILDING_VOTES)
add_broken_variants(restart committed_entries_survive
  CONFIRM_BEFORE_CATCH_UP COUNT_UNCONFIRMED_ACKNOWLEDGEMENTS NO_START_WAIT)
add_model_test(restart verified SECOND_PROCESS MAX_TERM=2 MAX_RESTART_COUNT=3)
foreach(variant COUNT_SUPERSEDED_PROCESS IGNORE_STAMPS_OF_RESPONSES RECOVER_WITHOUT_STAMPS)
  add_model_test(restart one_leader_per_term SECOND_PROCESS ${variant})
endforeach()
add_model_test(restart verified SECOND_PROCESS CLEAN_STOP MAX_TERM=2)
foreach(variant REUSE_TOKEN RESUME_WITH_ANY_WITNESS ACKNOWLEDGE_AFTER_RECORD)
  add_model_test(restart one_leader_per_term SECOND_PROCESS CLEAN_STOP MAX_TERM=2 ${variant})
endforeach()

add_model_test(file_locks verified)
add_broken_variants(file_locks confirmed_locks_are_held COUNT_FROM_RECEIPT NO_WAIT_AFTER_FAILOVER ANSWER_BEFORE_COMMIT
  ANSWER_WITHOUT_READ_LEASE APPLY_OLD_BATCH REPLACE_AT_OLD_BATCH RENEW_ANY_LEASE)

add_model_test(lock_fence verified)
add_broken_variants(lock_fence no_change_after_takeover SKIP_FENCE IGNORE_PIN FORGET_EVICTED_LEASE)
add_broken_variants(lock_fence loss_needs_conflict END_WITHOUT_CONFLICT)
add_broken_variants(lock_fence released_fence_is_valid REFUSE_ENDED_LEASE)

add_model_test(collection verified)
add_model_test(collection verified PACKS)
add_broken_variants(collection live_objects_exist
  SWEEP_OPEN_BLOCKS NO_GENERATION_CHECK NO_PUBLICATION_CHECK READ_ROW_BEFORE_CLOSURE DELETE_BEFORE_COMMIT)
foreach(variant COLLECT_OPEN_PACK KEEP_DEATH CLOSE_RELOCATION_AT_PUT END_LATER_TERMS)
  add_model_test(collection live_objects_exist PACKS ${variant})
endforeach()
add_model_test(collection relocation_keeps_bytes PACKS RELOCATE_WITHOUT_COMPARISON)
add_broken_variants(collection pinned_objects_exist
  IGNORE_PINS PIN_AFTER_CUT END_PIN_BEFORE_CUT ACKNOWLEDGE_PIN_BEFORE_COMMIT)

add_model_test(backup_markers verified)
add_model_test(backup_markers verified ADOPTION)
add_broken_variants(backup_markers inherited_objects_exist
  LIST_BEFORE_ANNOUNCEMENT CHECK_BEFORE_REGISTRATION READ_MARKER_FIRST UNREGISTERED_BACKUP REGISTER_WITH_PARENT_ONLY)
add_broken_variants(backup_markers marked_backup_is_whole REWRITE_MARKER WITHDRAW_BEFORE_DELETION
                    WITHDRAW_WITHOUT_VERDICT)
add_model_test(backup_markers source_keeps_its_objects ADOPTION IGNORE_HEARTBEAT)
add_model_test(backup_markers source_keeps_its_objects ADOPTION CHECK_HEARTBEAT_ONCE)
add_model_test(backup_markers later_backup_is_whole ADOPTION COUNT_OPEN_PIN)
add_model_test(backup_markers inherited_objects_exist ADOPTION IGNORE_SUCCESSOR)

add_model_test(store_token verified)
add_model_test(store_token verified BLOCK_COPY)
add_broken_variants(store_token file_copy_never_deletes IGNORE_LOCATION)
foreach(variant OVERWRITE_TOKEN SKIP_LISTING PERMIT_BY_INHERITED_TOKEN)
  add_model_test(store_token one_cluster_deletes BLOCK_COPY ${variant})
endforeach()
