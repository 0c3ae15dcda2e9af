/* A session server stats one name twice, one call after the other. The name's shard forwards the read of the inode to the
 * inode's shard, which answers the session server. Meanwhile file 0 gets a second link and loses it, and a writer sets the
 * size of file 1 and renames it over the name. A forwarded read or its reply is lost or arbitrarily late, and the session
 * server may time out at any step. Each shard fails over once, and its deposed leader keeps answering.
 * Follows src/server/shard/{read_forwarding,read_service,authority}.cc, src/server/session/reader.cc and Router. */
#include "common.pml"

hidden byte binding_is_current, value_is_current, bound_name_is_found;

mtype = { idle, lookup, notified, inode_read, sent, answered, prepared, acknowledged, applied };
#define CALL_COUNT 2
#define VANISHED 9

/* The name's shard. A binding is the index of a file. */
byte binding, deposed_binding;
bool has_deposed_name_leader;

/* The inodes' shard. A value is the version of a file's attributes. */
byte values[2], deposed_values[2];
bool has_deposed_inode_leader;

/* The writers. The link and its removal are transactions with a third shard, and the rename is one of these two shards. */
byte link_change_count, acknowledged_values[2];
mtype link_change = idle, removal = idle;
bool is_rename_acknowledged;

/* The current call, and what was acknowledged when it began. */
byte call, min_binding, min_values[2], found_file;
mtype state = idle;
bool is_forwardable;

/* The forwarded read of each call. */
typedef Forward { mtype phase = idle; byte bound_file, read_value };
Forward forwards[CALL_COUNT];

#ifdef VANISHED_MEANS_ABSENT
#define IS_LOOKUP_REPEATED false
#else
#define IS_LOOKUP_REPEATED true
#endif

inline start_lookup() { state = lookup; is_forwardable = true }

inline finish_read(file, value) {
  if
  :: value == VANISHED && IS_LOOKUP_REPEATED -> start_lookup()
  :: else ->
    REQUIRE(bound_name_is_found, value != VANISHED);
    REQUIRE(binding_is_current, file >= min_binding);
    /* The size of file 1 was set before the rename that published it. */
    REQUIRE(value_is_current, value >= min_values[file] && (file == 0 || value == 1));
    state = idle; call++
  fi
}

inline answer_lookup(file) {
  if
  :: is_forwardable && forwards[call].phase == idle ->
    forwards[call].phase = sent; forwards[call].bound_file = file; state = notified; is_forwardable = false
  :: else -> found_file = file; state = inode_read
  fi
}

/* A read that follows a lookup does not wait for the removal of the last link, which also locks the name. */
#ifdef SKIP_ANY_PREPARED_WRITER
#define IS_READABLE(file) true
#else
#define IS_READABLE(file) (file == 1 || link_change == idle)
#endif
#define GET_VALUE(file) (file == 0 && removal == applied -> VANISHED : values[file])

#ifdef FORWARD_WHILE_PREPARED
#define IS_NAME_LOCKED false
#else
#define IS_NAME_LOCKED (removal != idle && binding == 0)
#endif
#ifdef ACCEPT_REPLY_OF_EARLIER_CALL
#define IS_AWAITED(index) (state == notified || state == lookup)
#else
#define IS_AWAITED(index) (call == index && (state == notified || (state == lookup && !is_forwardable)))
#endif
#ifdef READ_WITHOUT_LEASE
#define HAS_DEPOSED_INODE_READER has_deposed_inode_leader
#else
#define HAS_DEPOSED_INODE_READER false
#endif

#define FORWARD_STEPS(index) \
  :: d_step { forwards[index].phase == sent && IS_READABLE(forwards[index].bound_file) -> \
       forwards[index].read_value = GET_VALUE(forwards[index].bound_file); forwards[index].phase = answered } \
  :: d_step { forwards[index].phase == sent && HAS_DEPOSED_INODE_READER -> \
       forwards[index].read_value = deposed_values[forwards[index].bound_file]; forwards[index].phase = answered } \
  :: d_step { forwards[index].phase != idle -> forwards[index].phase = idle } \
  :: d_step { forwards[index].phase == answered && IS_AWAITED(index) -> \
       forwards[index].phase = idle; finish_read(forwards[index].bound_file, forwards[index].read_value) }

active proctype system() {
  do
  :: call == CALL_COUNT -> break
  :: d_step { call < CALL_COUNT && state == idle -> min_binding = is_rename_acknowledged;
       min_values[0] = acknowledged_values[0]; min_values[1] = acknowledged_values[1]; start_lookup() }
  :: d_step { state == lookup && !IS_NAME_LOCKED -> answer_lookup(binding) }
#ifdef FORWARD_WITHOUT_LEASE
  :: d_step { state == lookup && has_deposed_name_leader -> answer_lookup(deposed_binding) }
#endif
#ifndef NO_TIMEOUT
  :: d_step { state == notified -> state = lookup }
#endif
  :: d_step { state == inode_read && IS_READABLE(found_file) -> finish_read(found_file, GET_VALUE(found_file)) }
  FORWARD_STEPS(0)
  FORWARD_STEPS(1)

  :: d_step { link_change == idle && link_change_count < 2 -> link_change = prepared; link_change_count++ }
  :: d_step { link_change == prepared -> link_change = acknowledged; acknowledged_values[0]++ }
  :: d_step { link_change == acknowledged -> link_change = idle; values[0]++ }
  :: d_step { values[1] == 0 -> values[1] = 1; acknowledged_values[1] = 1 }
  :: d_step { removal == idle && values[0] == 2 && values[1] == 1 -> removal = prepared }
  :: d_step { removal == prepared -> removal = acknowledged; is_rename_acknowledged = true }
  :: d_step { is_rename_acknowledged && binding == 0 -> binding = 1 }
  :: d_step { removal == acknowledged -> removal = applied }

  :: d_step { !has_deposed_name_leader -> has_deposed_name_leader = true; deposed_binding = binding }
  :: d_step { !has_deposed_inode_leader -> has_deposed_inode_leader = true;
       deposed_values[0] = values[0]; deposed_values[1] = values[1] }
  od
}
