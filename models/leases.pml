/* One key, granted by an authority to a session server and from there to a client, and written once.
 * Follows src/server/locking/issuer/{grant_table,holder_leases,holder_registry,absent_name_registry}.cc and
 * src/server/locking/holder/{grant_holder,client_leases}.cc. With ABSENT_NAME, the key is an absent name.
 * Every expiry is a count of remaining ticks, also inside a message, so time is unbounded. */
#include "common.pml"

#define LEASE 2
#define MAX_EPOCH 2
#define COUNT_DOWN(ticks) ticks = MAX(ticks, 1) - 1

hidden byte no_stale_cached_value, no_stale_client_cache, lost_recall_ends_within_a_lease;

/* GrantScope */
#define NONE 0
#define SERVER 1
#define CLIENTS 2

mtype = { shared, recalling, invalidating, written,
          announcement, lease, recall, reassertion, receipt, completion, update, grant, revoke };

typedef Message {
  mtype kind;  /* 0 in an empty slot. */
  byte term, epoch, ticks;
  byte detail;  /* The scope of a lease's grant, the id of a recall, or whether a reassertion has the key. */
  bool flag     /* keeps_reasserted in a lease; retains_value in a recall. */
};
Message to_server[2], from_old_leader, to_authority, to_client[2], received;

inline set_message(slot, new_kind, new_term, new_epoch, new_ticks, new_detail, new_flag) {
  slot.kind = new_kind; slot.term = new_term; slot.epoch = new_epoch;
  slot.ticks = new_ticks; slot.detail = new_detail; slot.flag = new_flag
}
inline clear_message(target) { set_message(target, 0, 0, 0, 0, 0, 0) }
inline move_message(to, from) {
  set_message(to, from.kind, from.term, from.epoch, from.ticks, from.detail, from.flag);
  clear_message(from)
}
#define POP(queue) move_message(received, queue[0]); move_message(queue[0], queue[1])
/* One tier at a time has two messages in flight, which keeps the search exhaustive. */
#ifdef PIPELINE_TO_CLIENT
#define SERVER_SLOT_COUNT 1
#else
#define SERVER_SLOT_COUNT 2
#endif
#define CAN_SEND_TO_SERVER (to_server[SERVER_SLOT_COUNT - 1].kind == 0)
#define CAN_SEND_TO_CLIENT (to_client[2 - SERVER_SLOT_COUNT].kind == 0)
hidden byte tail;
#define PUSH(queue, kind_, term_, epoch_, ticks_, detail_, flag_) \
  tail = (queue[0].kind != 0); set_message(queue[tail], kind_, term_, epoch_, ticks_, detail_, flag_)

/* The authority. A recall's id is the lock state that sent it. */
byte authority_term = 1;
mtype state = shared;
bool retains_value, is_recovering, is_server_silent;
byte inherited_ticks, earlier_incarnation_ticks;
bool is_holder_live, keeps_reasserted, is_recalled, is_receipt_missing;
byte holder_epoch, holder_ticks, holder_scope, missing_receipt_age;
byte dead_holder_ticks;  /* The lease of the server's previous incarnation, if that held the key. */
bool has_holder_row;     /* The committed rows of the two registries. */
bool has_absent_names_row = true;

/* The session server. */
byte server_term = 1, lease_term, lease_epoch, cached_value_ticks, cached_value_scope, restart_ticks;
bool has_restarted, has_client_grant, is_revoking, is_revoke_unsent;
byte renewal_ticks, revoke_limit_ticks, revoke_release_ticks, pending_recall, pending_recall_term;

/* The client. */
bool is_connected = true, is_cached, is_acknowledging;
byte client_ticks;

inline end_recall() {
  holder_scope = (state == recalling && retains_value && is_holder_live -> SERVER : NONE);
  is_recalled = false; is_receipt_missing = false; missing_receipt_age = 0
}

#ifdef RENEW_PAST_RECALL
#define RENEWED_TICKS LEASE
#else
#define RENEWED_TICKS (is_receipt_missing -> holder_ticks : LEASE)
#endif
#define CAN_RENEW (CAN_SEND_TO_SERVER && !is_server_silent && (is_holder_live || holder_epoch < MAX_EPOCH))
#define GRANTABLE_SCOPE (state == shared -> CLIENTS : (state == recalling && retains_value -> SERVER : NONE))
inline send_lease(scope) {
  WHEN(!is_holder_live, is_holder_live = true; holder_epoch++);
  holder_ticks = RENEWED_TICKS;
  holder_scope = MAX(holder_scope, scope);
  PUSH(to_server, lease, authority_term, holder_epoch, holder_ticks, scope, keeps_reasserted)
}
#ifdef GRANT_UNREGISTERED
#define CAN_GRANT has_absent_names_row
#else
#define CAN_GRANT (has_holder_row && has_absent_names_row)
#endif
#ifdef UNREGISTER_LIVE_HOLDER
#define CAN_UNREGISTER true
#else
#define CAN_UNREGISTER (!is_recovering && !is_holder_live && dead_holder_ticks == 0)
#endif
#define NEEDS_RECALL (state == recalling && holder_scope == CLIENTS || state == invalidating && holder_scope != NONE)

inline drop_holder() {
  is_holder_live = false; keeps_reasserted = false; holder_ticks = 0;
  end_recall()
}

inline receive_at_authority() {
  if
  :: to_authority.kind == reassertion ->
    WHEN(is_server_silent,
         is_server_silent = false; earlier_incarnation_ticks = to_authority.ticks;
         WHEN(to_authority.detail && inherited_ticks > 0,
              is_holder_live = true; holder_epoch++; keeps_reasserted = true;
              holder_ticks = inherited_ticks; holder_scope = CLIENTS))
  :: else ->
    WHEN(is_recalled && to_authority.detail == state,
         is_receipt_missing = false; missing_receipt_age = 0;
         WHEN(to_authority.kind == completion, end_recall()))
  fi;
  clear_message(to_authority)
}

inline fail_over() {
  authority_term = 2; state = (state == written -> written : shared); retains_value = false;
  is_recovering = true; is_server_silent = has_holder_row; inherited_ticks = LEASE;
  drop_holder(); holder_epoch = (has_restarted -> MAX_EPOCH : 0); dead_holder_ticks = 0;
  clear_message(to_authority);
  move_message(from_old_leader, to_server[0]); clear_message(to_server[1])
}

/* An authority of another term ignores the message, and a later message replaces a lost one. */
inline send_to_authority(sent_kind, sent_term, sent_ticks, sent_detail) {
  WHEN(sent_term == authority_term, set_message(to_authority, sent_kind, 0, 0, sent_ticks, sent_detail, 0))
}

inline start_revoke() {
#ifndef SKIP_REVOKE
  WHEN(has_client_grant && renewal_ticks > 0,
       is_revoking = true; is_revoke_unsent = true;
       revoke_limit_ticks = MIN(renewal_ticks, cached_value_ticks); revoke_release_ticks = renewal_ticks);
#endif
  has_client_grant = false; renewal_ticks = 0
}
inline end_revoke() {
  is_revoking = false; is_revoke_unsent = false; revoke_limit_ticks = 0; revoke_release_ticks = 0;
  WHEN(pending_recall != 0, send_to_authority(completion, pending_recall_term, 0, pending_recall));
  pending_recall = 0; pending_recall_term = 0
}
inline discard_cached_value() { start_revoke(); cached_value_scope = NONE }

inline adopt_lease() {
  if
  :: received.term == lease_term && received.epoch == lease_epoch ->
    cached_value_ticks = MAX(cached_value_ticks, received.ticks)
  :: else ->
    WHEN(received.term == lease_term || !received.flag, discard_cached_value());
    lease_term = received.term; lease_epoch = received.epoch; cached_value_ticks = received.ticks
  fi;
  if
  :: cached_value_ticks == 0 -> discard_cached_value()
  :: else -> WHEN(received.detail != NONE, cached_value_scope = received.detail)
  fi
}

#ifdef OMIT_REVOKED_KEYS
#define HAS_KEY (cached_value_scope != NONE)
#else
#define HAS_KEY (cached_value_scope != NONE || is_revoking)
#endif
#ifdef ACCEPT_OLD_TERM
#define IS_CURRENT_TERM true
#else
#define IS_CURRENT_TERM (received.term >= server_term)
#endif
inline receive_at_server() {
  if
  :: IS_CURRENT_TERM ->
    server_term = received.term;
    if
    :: received.kind == announcement ->
      send_to_authority(reassertion, server_term, restart_ticks, HAS_KEY)
    :: received.kind == lease -> adopt_lease()
    :: received.kind == recall ->
      start_revoke();
      cached_value_scope = (received.flag -> MIN(cached_value_scope, SERVER) : NONE);
      WHEN(is_revoking, pending_recall = received.detail; pending_recall_term = server_term);
      received.kind = (is_revoking -> receipt : completion);
      send_to_authority(received.kind, server_term, 0, received.detail)
    :: else -> skip
    fi
  :: else -> skip
  fi;
  clear_message(received)
}

/* Answers a renewal. A lease without grants has no effect, so it is not tracked. */
inline send_to_client(kind_sent) {
  renewal_ticks = (has_client_grant -> LEASE : 0);
  received.ticks = LEASE;
#ifndef UNNESTED_CLIENT_LEASE
  WHEN(has_client_grant, received.ticks = MIN(received.ticks, cached_value_ticks));
#endif
#ifndef RENEW_PAST_REVOKE
  WHEN(is_revoking, received.ticks = MIN(received.ticks, revoke_limit_ticks));
#endif
  PUSH(to_client, kind_sent, 0, 0, received.ticks, 0, 0);
  received.ticks = 0
}

inline receive_at_client() {
  POP(to_client);
  if
  :: received.kind == revoke -> is_cached = false; is_acknowledging = true
  :: else ->
    client_ticks = received.ticks;
    is_cached = client_ticks > 0 && (received.kind == grant || is_cached)
  fi;
  WHEN(!is_cached, client_ticks = 0);
  clear_message(received)
}

/* The client keeps its cache until its lease ends. The new incarnation requests no grant. */
inline restart_server() {
  has_restarted = true; is_connected = false; is_acknowledging = false;
#ifndef FORGET_EARLIER_INCARNATION
  restart_ticks = LEASE;
#endif
  pending_recall = 0; end_revoke();
  server_term = 1; lease_term = 0; lease_epoch = 0; cached_value_ticks = 0; cached_value_scope = NONE;
  has_client_grant = false; renewal_ticks = 0;
  clear_message(to_server[0]); clear_message(to_server[1]); clear_message(from_old_leader);
  clear_message(to_authority); clear_message(to_client[0]); clear_message(to_client[1]);
  dead_holder_ticks = (holder_scope != NONE -> holder_ticks : 0);
  drop_holder(); holder_epoch = MAX_EPOCH
}

inline advance_time() {
  COUNT_DOWN(inherited_ticks); COUNT_DOWN(earlier_incarnation_ticks); COUNT_DOWN(holder_ticks);
  COUNT_DOWN(dead_holder_ticks); COUNT_DOWN(cached_value_ticks); COUNT_DOWN(restart_ticks);
  COUNT_DOWN(renewal_ticks); COUNT_DOWN(revoke_limit_ticks); COUNT_DOWN(revoke_release_ticks);
  COUNT_DOWN(client_ticks); COUNT_DOWN(from_old_leader.ticks);
  COUNT_DOWN(to_client[0].ticks); COUNT_DOWN(to_client[1].ticks);
#ifndef COUNT_FROM_RECEIPT
  COUNT_DOWN(to_server[0].ticks); COUNT_DOWN(to_server[1].ticks);
#endif
  WHEN(from_old_leader.kind == lease && from_old_leader.ticks == 0, clear_message(from_old_leader));
  WHEN(holder_ticks == 0, drop_holder());
  WHEN(is_receipt_missing, missing_receipt_age++);
  REQUIRE(lost_recall_ends_within_a_lease, missing_receipt_age < LEASE);
  WHEN(cached_value_ticks == 0, discard_cached_value());
  WHEN(client_ticks == 0, is_cached = false);
  WHEN(is_revoking && revoke_release_ticks == 0 || has_client_grant && renewal_ticks == 0,
       has_client_grant = false; end_revoke())
}

/* The modelled holder is one loop of its server. The reassertions of the other loops end the wait for the server only if
 * it has restarted with fewer loops, so that they are all that it has. Waiting for them only delays the end of recovery. */
#ifdef ACCEPT_FIRST_LOOP
#define ARE_OTHER_LOOPS_ENOUGH true
#else
#define ARE_OTHER_LOOPS_ENOUGH has_restarted
#endif
#ifdef FORGET_REMOVED_LOOP
#define REMOVED_LOOP_TICKS 0
#else
#define REMOVED_LOOP_TICKS restart_ticks
#endif

#ifdef NO_WAIT_AFTER_FAILOVER
#define IS_RECOVERED true
#else
#define IS_RECOVERED (inherited_ticks == 0 || !is_server_silent && earlier_incarnation_ticks == 0)
#endif
#ifdef UNREGISTER_BEFORE_RECALL
#define ARE_ABSENT_NAMES_RECALLED (state == shared)
#else
#define ARE_ABSENT_NAMES_RECALLED (state == invalidating && !NEEDS_RECALL && dead_holder_ticks == 0)
#endif
/* Revoke sequence numbers make an acknowledgement unambiguous; the model grants again only after it. */
#define CAN_GRANT_TO_CLIENT (cached_value_scope == CLIENTS && is_connected && !is_revoking && \
                             !is_acknowledging && to_client[0].kind != revoke)

active proctype system() {
  do
  :: d_step { advance_time() }

  :: d_step { CAN_RENEW -> send_lease(NONE) }
  :: d_step { CAN_RENEW && CAN_GRANT && GRANTABLE_SCOPE != NONE -> send_lease(GRANTABLE_SCOPE) }
  :: d_step { !has_holder_row -> has_holder_row = true }
  :: d_step { has_holder_row && CAN_UNREGISTER -> has_holder_row = false }
#ifdef ABSENT_NAME
  :: d_step { has_absent_names_row && ARE_ABSENT_NAMES_RECALLED -> has_absent_names_row = false; state = shared }
  :: d_step { state == shared && is_recovering && !has_absent_names_row && holder_scope == NONE -> state = written }
#endif
  :: d_step { state == shared && !is_recovering -> state = recalling }
  :: d_step { state == shared && !is_recovering -> state = recalling; retains_value = true }
  :: d_step { NEEDS_RECALL && CAN_SEND_TO_SERVER ->
       WHEN(!is_recalled, is_recalled = true; is_receipt_missing = true);
       PUSH(to_server, recall, authority_term, 0, 0, state, (state == recalling && retains_value)) }
  :: d_step { (state == recalling || state == invalidating) && !NEEDS_RECALL && dead_holder_ticks == 0 ->
       state = (state == recalling -> invalidating : written); retains_value = false }
  :: d_step { to_authority.kind != 0 -> receive_at_authority() }
  :: d_step { authority_term == 1 && (holder_epoch < MAX_EPOCH || has_restarted) -> fail_over() }
  :: d_step { is_server_silent && CAN_SEND_TO_SERVER -> PUSH(to_server, announcement, 2, 0, 0, 0, 0) }
  :: d_step { is_server_silent && ARE_OTHER_LOOPS_ENOUGH ->
       is_server_silent = false; earlier_incarnation_ticks = REMOVED_LOOP_TICKS }
  :: d_step { is_recovering && IS_RECOVERED ->
       is_recovering = false; is_server_silent = false; inherited_ticks = 0; earlier_incarnation_ticks = 0 }

  :: d_step { to_server[0].kind != 0 -> POP(to_server); receive_at_server() }
  :: d_step { to_server[0].kind != 0 -> POP(to_server); clear_message(received) }
  :: d_step { from_old_leader.kind != 0 -> move_message(received, from_old_leader); receive_at_server() }
  :: d_step { cached_value_scope != NONE -> discard_cached_value() }
  :: d_step { !has_restarted -> restart_server() }

  :: d_step { CAN_SEND_TO_CLIENT && is_connected && (has_client_grant || is_revoking || is_cached) ->
       send_to_client(update) }
  :: d_step { CAN_SEND_TO_CLIENT && CAN_GRANT_TO_CLIENT -> has_client_grant = true; send_to_client(grant) }
  :: d_step { CAN_SEND_TO_CLIENT && is_revoke_unsent ->
       is_revoke_unsent = false; PUSH(to_client, revoke, 0, 0, 0, 0, 0) }
  :: d_step { to_client[0].kind != 0 -> receive_at_client() }
  :: d_step { is_acknowledging -> is_acknowledging = false; end_revoke() }

  :: d_step { state == written ->
       REQUIRE(no_stale_cached_value, cached_value_scope == NONE); REQUIRE(no_stale_client_cache, !is_cached) }
  od
}
