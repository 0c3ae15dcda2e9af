/* The markers by which clusters share a content store. The source has backup 0, which two commands release at once. Cluster 1 is
 * restored from it and writes backup 1, from which cluster 2 is restored. A retired cluster is forgotten or adopted.
 * With ADOPTION, the source writes a second backup during the cut of the first, and may be alive when cluster 1 adopts it.
 * Follows src/cli/maintenance/{backup_registry,adoption}.cc and src/server/shard/collection/store_guard.cc. */
#include "common.pml"

hidden byte inherited_objects_exist, marked_backup_is_whole, source_keeps_its_objects, later_backup_is_whole;

/* Backup 0. Its pin protects the objects that both clones and backup 1 inherit. */
#define OF_FIRST_CLONE 1
#define OF_SECOND_BACKUP 2
#define OF_SECOND_CLONE 4
byte dependents;
bool has_pin = true, has_marker = true;
byte release_markers;  /* A bit for each release. */
byte proceeding_releases, withdrawn_releases;  /* Their verdicts. */
byte release_step[2];

mtype = { absent, registered, checked, serving, refused, retired };
mtype first_clone = absent, second_clone = absent;
bool has_second_backup;

inline check_users() {
  REQUIRE(inherited_objects_exist, has_pin || !(first_clone == serving || second_clone == serving || has_second_backup));
  REQUIRE(marked_backup_is_whole, has_pin || !has_marker || release_markers != 0)
}

#if defined(REWRITE_MARKER)
/* A release deletes the backup's marker instead, and writes it again if it is refused. */
#define ANNOUNCE(index) has_marker = false
#define WITHDRAW(index) has_marker = true
#else
#define ANNOUNCE(index) release_markers = release_markers | (1 << index)
#define WITHDRAW(index) release_markers = release_markers & ~(1 << index)
#endif
#ifdef LIST_BEFORE_ANNOUNCEMENT
#define ANNOUNCE_STEP 1
#define LIST_STEP 0
#else
#define ANNOUNCE_STEP 0
#define LIST_STEP 1
#endif
#ifdef WITHDRAW_BEFORE_DELETION
#define DELETE_STEP 4
#define WITHDRAW_STEP 3
#else
#define DELETE_STEP 3
#define WITHDRAW_STEP 4
#endif
#define REFUSED_STEP 9
#ifdef WITHDRAW_WITHOUT_VERDICT
#define IS_WITHDRAWN(index) false
#else
#define IS_WITHDRAWN(index) (withdrawn_releases & (1 << index))
#endif

#define RELEASE_STEPS(index) \
  :: d_step { release_step[index] == ANNOUNCE_STEP -> ANNOUNCE(index); withdrawn_releases = withdrawn_releases & ~(1 << index); release_step[index]++ } \
  :: d_step { release_step[index] == LIST_STEP -> release_step[index] = (dependents == 0 -> LIST_STEP + 1 : REFUSED_STEP) } \
  :: d_step { release_step[index] == REFUSED_STEP -> WITHDRAW(index); release_step[index] = 0; check_users() } \
  :: d_step { release_step[index] == 2 && IS_WITHDRAWN(index) -> release_step[index] = REFUSED_STEP } \
  :: d_step { release_step[index] == 2 && !IS_WITHDRAWN(index) -> proceeding_releases = proceeding_releases | (1 << index); \
       has_pin = false; release_step[index]++; check_users() } \
  :: d_step { (release_markers & ~proceeding_releases & (1 << index)) -> withdrawn_releases = withdrawn_releases | (1 << index); \
       release_markers = release_markers & ~(1 << index); check_users() } \
  :: d_step { release_step[index] == DELETE_STEP -> has_marker = false; release_step[index]++ } \
  :: d_step { release_step[index] == WITHDRAW_STEP -> release_markers = 0; release_step[index]++; check_users() }

#ifdef ADOPTION
/* The source's later backup refers to an object that was written after the first cut, of which cluster 1 has no row. */
bool has_later_marker = true, has_later_object = true;
bool is_source_running = true, has_heartbeat, has_successor, has_source_permit, has_clone_permit;
byte adoption_step;

#ifdef COUNT_OPEN_PIN
#define KNOWS_EVERY_BACKUP true
#else
#define KNOWS_EVERY_BACKUP !has_later_marker
#endif
#ifdef IGNORE_HEARTBEAT
#define IS_SILENT true
#else
#define IS_SILENT !has_heartbeat
#endif
#ifdef CHECK_HEARTBEAT_ONCE
#define STAYS_SILENT true
#else
#define STAYS_SILENT IS_SILENT
#endif
#ifdef IGNORE_SUCCESSOR
#define MAY_SOURCE_DELETE true
#else
#define MAY_SOURCE_DELETE !has_successor
#endif

/* A running source writes a heartbeat within each wait of the adopter, and a permit lasts less than such a wait. */
#define WAIT() has_heartbeat = has_heartbeat || is_source_running; has_source_permit = false; has_clone_permit = false

active proctype system() {
  first_clone = serving;
  dependents = OF_FIRST_CLONE;
  do
  :: d_step { is_source_running -> is_source_running = false; has_source_permit = false }
  /* A source that starts again serves after one wait, in this model. */
  :: d_step { !is_source_running -> is_source_running = true; WAIT() }
  :: d_step { is_source_running && MAY_SOURCE_DELETE -> has_source_permit = true }
  :: d_step { has_later_marker -> has_later_marker = false }
  :: d_step { adoption_step == 0 -> has_heartbeat = false; WAIT(); adoption_step++ }
  :: d_step { adoption_step == 1 -> adoption_step = (IS_SILENT && KNOWS_EVERY_BACKUP -> 2 : 0) }
  :: d_step { adoption_step == 2 -> has_successor = true; WAIT(); adoption_step++ }
  :: d_step { adoption_step == 3 && STAYS_SILENT -> has_clone_permit = true }
  :: d_step { has_clone_permit -> has_later_object = false;
       REQUIRE(source_keeps_its_objects, !is_source_running); REQUIRE(later_backup_is_whole, !has_later_marker) }
  /* The adopter keeps the objects of backup 0 by its own rows, and so releases it. */
  :: d_step { adoption_step == 3 -> dependents = 0 }
  :: d_step { has_source_permit && dependents == 0 -> has_pin = false; check_users() }
  od
}
#else
active proctype system() {
end:
  do
  RELEASE_STEPS(0)
  RELEASE_STEPS(1)
#ifdef CHECK_BEFORE_REGISTRATION
  :: d_step { first_clone == absent -> first_clone = (release_markers == 0 && has_marker -> checked : refused) }
  :: d_step { first_clone == checked -> dependents = dependents | OF_FIRST_CLONE; first_clone = serving; check_users() }
#else
  :: d_step { first_clone == absent -> dependents = dependents | OF_FIRST_CLONE; first_clone = registered }
#ifdef READ_MARKER_FIRST
  :: d_step { first_clone == registered -> first_clone = (has_marker -> checked : refused) }
  :: d_step { first_clone == checked -> first_clone = (release_markers == 0 -> serving : refused); check_users() }
#else
  :: d_step { first_clone == registered -> first_clone = (release_markers == 0 -> checked : refused) }
  :: d_step { first_clone == checked -> first_clone = (has_marker -> serving : refused); check_users() }
#endif
#endif
  :: d_step { first_clone == serving -> first_clone = retired }
  :: d_step { first_clone == refused || first_clone == retired -> dependents = dependents & ~OF_FIRST_CLONE }
  :: d_step { first_clone == serving && second_clone == absent -> has_second_backup = true;
#ifndef UNREGISTERED_BACKUP
       dependents = dependents | OF_SECOND_BACKUP
#endif
     }
  /* Backup 1 has the same protocol as backup 0, so its restore is one step. */
  :: d_step { has_second_backup && second_clone == absent -> second_clone = serving;
#ifndef REGISTER_WITH_PARENT_ONLY
       dependents = dependents | OF_SECOND_CLONE
#endif
     }
  /* Cluster 1 releases backup 1, or cluster 2 does so after it has adopted cluster 1. */
  :: d_step { has_second_backup && (second_clone != serving || first_clone == retired) ->
       has_second_backup = false; dependents = dependents & ~OF_SECOND_BACKUP }
  :: d_step { second_clone == serving -> second_clone = retired; dependents = dependents & ~OF_SECOND_CLONE }
  od
}
#endif
