/* A directory's ownership, replicated on one server and changed by any number of concurrent chmods and chowns.
 * Follows src/server/locking/issuer/grant_table.cc, src/server/locking/holder/{server_cache,recall_queue}.cc and MutationPlanner::change_ownership.
 * A lease ends on both sides in one step; leases.pml checks the timing that permits this. */
#include "common.pml"

hidden byte lower_bound_holds, cached_value_is_current, invalidation_admits_its_writer;

/* An ownership has two access bits. OWNER stands for the uid, the gid and the special bits. */
#define ACCESS_BITS 3
#define OWNER 4
#define NOTHING_KEPT 8  /* An absent KeptPermissions. */
#define IS_SUBSET(left, right) (((left) & ~(right)) == 0)

/* GrantScope, and the absence of a holding. */
#define NO_HOLDING 0
#define NONE 1
#define SERVER 2
#define CLIENTS 3

mtype = { shared, recalling, invalidating, exclusive, grant, retaining_recall, recall, announcement,
          no_cached_value, exact_cached_value, lower_bound };

typedef Message {
  mtype kind;   /* 0 in an empty slot. */
  byte detail;  /* The ownership of a grant, or the kept permissions of a recall. */
  bit recall_id;
  bool is_of_second_term
};
/* Two messages in flight, and one recall in the server's RecallQueue. */
#define QUEUED 2
Message to_server[3];
/* Real recall ids are never reused, so the acknowledgement of an earlier recall is ignored. */
bool is_queued_id_outdated;

/* The authority. A failover can undo the latest write unless it has committed. */
byte ownership = ACCESS_BITS, committed_ownership = ACCESS_BITS;
mtype state = shared, recall_kind;  /* recall_kind is 0 unless a recall is outstanding. */
byte lock_kept, recall_kept, holding_scope, holding_permissions;
bit recall_id;
bool is_second_term, is_recovering;

/* The session server, and its message to the authority. */
mtype cached_value_kind = no_cached_value;
byte cached_value_ownership;
bool has_acknowledgement, has_reassertion, is_key_reasserted;
bit acknowledged_id;

byte new_ownership;  /* 0 between writers. */
hidden byte tail;

inline set_message(index, new_kind, new_detail, new_recall_id, new_is_of_second_term) {
  to_server[index].kind = new_kind; to_server[index].detail = new_detail;
  to_server[index].recall_id = new_recall_id; to_server[index].is_of_second_term = new_is_of_second_term
}
#define CAN_SEND (to_server[1].kind == 0)
inline send_message(sent_kind, sent_detail, sent_id) {
  tail = (to_server[0].kind != 0); set_message(tail, sent_kind, sent_detail, sent_id, is_second_term)
}
inline pop_message() {
  set_message(0, to_server[1].kind, to_server[1].detail, to_server[1].recall_id, to_server[1].is_of_second_term);
  set_message(1, 0, 0, 0, false)
}

#ifdef NARROW_ON_CHOWN
#define WRITER_KEPT (new_ownership & ownership & ACCESS_BITS)
#else
#define WRITER_KEPT ((new_ownership ^ ownership) & OWNER -> NOTHING_KEPT : new_ownership & ownership & ACCESS_BITS)
#endif
#ifdef SURVIVE_ANY_CHMOD
#define SURVIVES(kept) (holding_scope == NONE && (kept) != NOTHING_KEPT)
#else
#define SURVIVES(kept) (holding_scope == NONE && (kept) != NOTHING_KEPT && IS_SUBSET(holding_permissions, kept))
#endif
#define NEEDS_RECALL(kept) (holding_scope != NO_HOLDING && !SURVIVES(kept))
#define IS_RECALL_IN_PROGRESS (state == recalling || state == invalidating)

/* The recall is sent, and resent, by a step of its own. */
inline issue_recall(issued_kind, issued_kept) {
  recall_kind = issued_kind; recall_kept = issued_kept; recall_id = !recall_id;
  WHEN(to_server[QUEUED].kind != 0, is_queued_id_outdated = true)
}

inline advance_recall() {
  WHEN(state == recalling && recall_kind == 0 && holding_scope == CLIENTS, issue_recall(retaining_recall, 0));
  WHEN(state == recalling && recall_kind == 0, state = invalidating);
  WHEN(state == invalidating && recall_kind == 0 && NEEDS_RECALL(lock_kept), issue_recall(recall, lock_kept));
  WHEN(state == invalidating && recall_kind == 0, state = exclusive; lock_kept = 0)
}

inline start_recall() {
#ifndef NO_SECOND_INVALIDATION
  WHEN(state == exclusive && holding_scope != NO_HOLDING, state = shared);
#endif
  if
  :: state == shared -> state = recalling; lock_kept = WRITER_KEPT
  :: IS_RECALL_IN_PROGRESS ->
    lock_kept = (lock_kept == NOTHING_KEPT || WRITER_KEPT == NOTHING_KEPT -> NOTHING_KEPT : lock_kept & WRITER_KEPT)
  :: else -> skip
  fi;
  advance_recall();
  REQUIRE(invalidation_admits_its_writer, IS_RECALL_IN_PROGRESS || !NEEDS_RECALL(WRITER_KEPT))
}

inline end_recall() {
#ifdef RECORD_JOINED_PERMISSIONS
  recall_kept = lock_kept;
#endif
#ifdef FORGET_LOWER_BOUND
  recall_kept = NOTHING_KEPT;
#endif
  holding_scope = (recall_kind == retaining_recall -> SERVER : (recall_kept == NOTHING_KEPT -> NO_HOLDING : NONE));
  holding_permissions = (holding_scope == NONE -> recall_kept : 0);
  recall_kind = 0; recall_kept = 0;
  advance_recall()
}

#ifdef WRITE_AFTER_ANY_INVALIDATION
#define CAN_WRITE (state == exclusive || !NEEDS_RECALL(WRITER_KEPT))
#else
#define CAN_WRITE (!NEEDS_RECALL(WRITER_KEPT))
#endif
inline write_ownership() {
  committed_ownership = ownership; ownership = new_ownership;
  WHEN(recall_kind == 0 && holding_scope <= NONE, state = shared)
}

inline forget_holding() { holding_scope = NO_HOLDING; holding_permissions = 0; recall_kind = 0; recall_kept = 0 }
inline erase_cached_value() { cached_value_kind = no_cached_value; cached_value_ownership = 0 }

/* The messages of the old leader stay in flight. */
inline fail_over() {
  is_second_term = true; is_recovering = true; state = shared; lock_kept = 0;
  ownership = committed_ownership; has_acknowledgement = false; acknowledged_id = 0;
  forget_holding()
}

inline expire_lease() {
  erase_cached_value(); forget_holding(); pop_message(); pop_message(); clear_queue();
  has_acknowledgement = false; acknowledged_id = 0;
  has_reassertion = false; is_key_reasserted = false; is_recovering = false;
  advance_recall()
}

#ifdef OMIT_BOUND_FROM_REASSERTION
#define HAS_KEY (cached_value_kind == exact_cached_value)
#else
#define HAS_KEY (cached_value_kind != no_cached_value)
#endif
inline handle_recall(index) {
  if
  :: to_server[index].kind == retaining_recall -> skip
  :: to_server[index].kind == recall && to_server[index].detail != NOTHING_KEPT && cached_value_kind != no_cached_value ->
#ifndef READ_BOUND_AS_VALUE
    cached_value_kind = lower_bound;
#endif
    cached_value_ownership = cached_value_ownership & (to_server[index].detail | OWNER)
  :: else -> erase_cached_value()
  fi;
  WHEN(to_server[index].is_of_second_term == is_second_term && (index != QUEUED || !is_queued_id_outdated),
       has_acknowledgement = true; acknowledged_id = to_server[index].recall_id)
}
inline clear_queue() { set_message(QUEUED, 0, 0, 0, false); is_queued_id_outdated = false }
inline drain_queue() {
  if
  :: to_server[QUEUED].kind != 0 -> handle_recall(QUEUED); clear_queue()
  :: else -> skip
  fi
}
inline receive_at_server() {
  if
  :: to_server[0].kind == grant ->
    WHEN(cached_value_kind != exact_cached_value, cached_value_kind = exact_cached_value; cached_value_ownership = to_server[0].detail)
  :: to_server[0].kind == announcement ->
    drain_queue();
    WHEN(is_recovering, has_reassertion = true; is_key_reasserted = HAS_KEY)
  :: else -> handle_recall(0)
  fi;
  pop_message()
}

#define IS_BOUND_OF(value) (((cached_value_ownership ^ (value)) & OWNER) == 0 && IS_SUBSET(cached_value_ownership, value))
#define CAN_GRANT (CAN_SEND && !is_recovering && ownership == committed_ownership)

active proctype system() {
  do
  /* A writer plans again after each wait, so it has no state: any value may be requested at any time. */
  :: atomic {
       !is_recovering ->
       select (new_ownership : 0 .. 7);
       if
       :: d_step { NEEDS_RECALL(WRITER_KEPT) -> start_recall(); new_ownership = 0 }
       :: d_step { CAN_WRITE -> write_ownership(); new_ownership = 0 }
       fi
     }
  :: d_step { committed_ownership = ownership }
  :: d_step { state == exclusive -> state = shared }
  :: d_step { CAN_GRANT && (state == shared || state == recalling) ->
       holding_scope = MAX(holding_scope, (state == shared -> CLIENTS : SERVER)); holding_permissions = 0;
       send_message(grant, ownership, 0) }
  :: d_step { CAN_SEND && recall_kind != 0 -> send_message(recall_kind, recall_kept, recall_id) }
  :: d_step { has_acknowledgement ->
       WHEN(recall_kind != 0 && acknowledged_id == recall_id, end_recall());
       has_acknowledgement = false; acknowledged_id = 0 }

  :: d_step { !is_second_term -> fail_over() }
  :: d_step { CAN_SEND && is_recovering -> send_message(announcement, 0, 0) }
  :: d_step { has_reassertion ->
       holding_scope = (is_key_reasserted -> CLIENTS : NO_HOLDING);
       is_recovering = false; has_reassertion = false; is_key_reasserted = false }
  :: d_step { expire_lease() }

  :: d_step { to_server[0].kind != 0 -> receive_at_server() }
  :: d_step { (to_server[0].kind == recall || to_server[0].kind == retaining_recall) && to_server[QUEUED].kind == 0 ->
       set_message(QUEUED, to_server[0].kind, to_server[0].detail, to_server[0].recall_id,
                   to_server[0].is_of_second_term);
       is_queued_id_outdated = (to_server[0].recall_id != recall_id); pop_message() }
  :: d_step { to_server[QUEUED].kind != 0 -> drain_queue() }
  :: d_step { to_server[0].kind != 0 -> pop_message() }
  :: d_step { has_acknowledgement = false; acknowledged_id = 0; has_reassertion = false; is_key_reasserted = false }
  :: d_step { erase_cached_value() }

  :: d_step { cached_value_kind == lower_bound ->
       REQUIRE(lower_bound_holds, IS_BOUND_OF(ownership) && IS_BOUND_OF(committed_ownership)) }
  :: d_step { cached_value_kind == exact_cached_value ->
       REQUIRE(cached_value_is_current, cached_value_ownership == ownership && ownership == committed_ownership) }
  od
}
