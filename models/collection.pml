/* The objects of two files on one shard. Two writers publish blocks of file 0, or with PACKS, both files share packs that the
 * leader relocates. The collector, the sweep and a backup run beside them, and the leader fails over once.
 * Follows src/server/shard/collection/{collector,sweeper,relocator,pin_table}.cc and src/cli/maintenance/backup.cc. */
#include "common.pml"

hidden byte live_objects_exist, pinned_objects_exist, relocation_keeps_bytes;

/* Object 0 is none. Blocks: 1 and 2 are the publications of generation 1, and 3 is that of generation 2.
 * Packs: 1 + term holds the requests of that term, and 3 is a relocation in term 0. */
#define OBJECT_COUNT 4
#define BIT(object) (1 << (object))
#define OPEN_END 9
#define ALIVE 9

typedef Rows {
  byte generation, publication;
  byte extent[2];                          /* The object that holds each file's bytes. */
  byte version[2];                         /* Which bytes those are: 0 after the removal. */
  byte object_rows;                        /* A bit for each object. */
  byte birth[OBJECT_COUNT], death[OBJECT_COUNT];
  byte pin_clock, pin_begin, pin_end       /* pin_end is 0 without a pin. */
};
Rows view, durable;                        /* The leader's view includes uncommitted changes. */
byte term;
byte stored, uploaded, deletions;          /* `deletions` are DELETEs in flight, which outlive their leader. */
byte pending_requests, relocation_source;  /* The plans that can still name a pack of this term. */
byte sweep_object, decided_object;
byte backup_step, backup_objects;
hidden byte element, previous;

#define HAS_ROW(object) (view.object_rows & BIT(object))
#define IS_REFERENCED(object) (view.extent[0] == object || view.extent[1] == object)
#define IS_PINNED(object) (view.birth[object] < view.pin_end && view.death[object] >= view.pin_begin)
#define GENERATION(block) (block == 3 -> 2 : 1)
#define PUBLICATION(block) (block == 2 -> 2 : 1)

#if defined(PACKS) && defined(CLOSE_RELOCATION_AT_PUT)
#define IS_CLOSED(object) (object != 1 + term || pending_requests == 0)
#elif defined(PACKS)
#define IS_CLOSED(object) ((object != 1 + term || pending_requests == 0) && (object != 3 || relocation_source == 0))
#elif defined(SWEEP_OPEN_BLOCKS)
#define IS_CLOSED(object) true
#else
#define IS_CLOSED(object) (GENERATION(object) < view.generation || PUBLICATION(object) <= view.publication)
#endif

inline copy_rows(target, source) {
  target.generation = source.generation; target.publication = source.publication; target.object_rows = source.object_rows;
  target.pin_clock = source.pin_clock; target.pin_begin = source.pin_begin; target.pin_end = source.pin_end;
  for (element : 0 .. 1) { target.extent[element] = source.extent[element]; target.version[element] = source.version[element] }
  for (element : 0 .. OBJECT_COUNT - 1) { target.birth[element] = source.birth[element]; target.death[element] = source.death[element] }
}

inline check_objects() {
  REQUIRE(live_objects_exist, ((BIT(durable.extent[0]) | BIT(durable.extent[1])) & ~stored & ~1) == 0);
  REQUIRE(pinned_objects_exist, backup_step != 3 || (backup_objects & ~stored & ~1) == 0)
}

/* Whoever awaited the commit continues. */
inline commit_view() {
  copy_rows(durable, view);
  deletions = (deletions | BIT(decided_object)) & ~1;
  decided_object = 0;
  check_objects()
}

inline set_extent(file, object) {
  previous = view.extent[file];
  view.extent[file] = object;
  WHEN(previous != 0 && !IS_REFERENCED(previous), view.death[previous] = view.pin_clock);
  WHEN(object != 0 && !HAS_ROW(object),
       view.object_rows = view.object_rows | BIT(object); view.birth[object] = view.pin_clock; view.death[object] = ALIVE);
#ifndef KEEP_DEATH
  WHEN(object != 0, view.death[object] = ALIVE)
#endif
}

inline upload(object) { stored = stored | BIT(object); uploaded = uploaded | BIT(object) }

inline decide_deletion(object) {
#ifdef DELETE_BEFORE_COMMIT
  deletions = deletions | BIT(object)
#else
  decided_object = object
#endif
}

#ifdef COLLECT_OPEN_PACK
#define MAY_COLLECT(object) true
#else
#define MAY_COLLECT(object) IS_CLOSED(object)
#endif
#ifdef READ_ROW_BEFORE_CLOSURE
#define FIRST_SWEEP_CHECK(object) !HAS_ROW(object)
#define SECOND_SWEEP_CHECK(object) IS_CLOSED(object)
#else
#define FIRST_SWEEP_CHECK(object) IS_CLOSED(object)
#define SECOND_SWEEP_CHECK(object) !HAS_ROW(object)
#endif
#ifdef IGNORE_PINS
#define IS_RETAINED(object) false
#else
#define IS_RETAINED(object) IS_PINNED(object)
#endif

#define OBJECT_STEPS(object) \
  :: d_step { decided_object == 0 && HAS_ROW(object) && view.death[object] != ALIVE && MAY_COLLECT(object) && \
       !IS_RETAINED(object) && (stored & ~deletions & BIT(object)) -> decide_deletion(object) } \
  :: d_step { sweep_object == 0 && (stored & ~deletions & BIT(object)) && FIRST_SWEEP_CHECK(object) -> sweep_object = object } \
  :: d_step { deletions & BIT(object) -> stored = stored & ~BIT(object); deletions = deletions & ~BIT(object); check_objects() } \
  :: d_step { HAS_ROW(object) && !(stored & BIT(object)) && !IS_REFERENCED(object) -> \
       view.object_rows = view.object_rows & ~BIT(object); view.birth[object] = 0; view.death[object] = 0 }

#ifdef NO_GENERATION_CHECK
#define IS_CURRENT(block) true
#else
#define IS_CURRENT(block) (GENERATION(block) == view.generation)
#endif
#ifdef NO_PUBLICATION_CHECK
#define IS_NEXT(block) true
#else
#define IS_NEXT(block) (PUBLICATION(block) == view.publication + 1)
#endif

/* A writer uploads even after it has lost its lock, and its request arrives at any time, any number of times. */
#define BLOCK_STEPS(block) \
  :: d_step { durable.generation >= GENERATION(block) && !(uploaded & BIT(block)) -> upload(block) } \
  :: d_step { (uploaded & BIT(block)) && IS_CURRENT(block) && IS_NEXT(block) -> \
       view.publication = MAX(view.publication, PUBLICATION(block)); set_extent(0, block) }

#ifdef RELOCATE_WITHOUT_COMPARISON
#define NAMES_SOURCE(file) true
#else
#define NAMES_SOURCE(file) (view.extent[file] == relocation_source)
#endif
byte relocated_version[2];

inline finish_relocation(file) {
  WHEN(relocated_version[file] != 0 && NAMES_SOURCE(file),
       REQUIRE(relocation_keeps_bytes, view.version[file] == relocated_version[file]); set_extent(file, 3));
  relocated_version[file] = 0
}

/* Each request of a pack is planned by itself, and may be refused. */
#define FILE_STEPS(file) \
  :: d_step { pending_requests & BIT(file) -> pending_requests = pending_requests & ~BIT(file) } \
  :: d_step { pending_requests & BIT(file) -> \
       pending_requests = pending_requests & ~BIT(file); view.version[file] = 1 + term; set_extent(file, 1 + term) } \
  :: d_step { view.extent[file] != 0 -> view.version[file] = 0; set_extent(file, 0) } \
  :: d_step { term == 0 && view.extent[file] == 1 && IS_CLOSED(1) && !(uploaded & BIT(3)) -> \
       relocation_source = 1; relocated_version[file] = view.version[file]; upload(3) }

#if defined(PIN_AFTER_CUT)
#define BEGIN_STEP 1
#define CUT_STEP 0
#define END_STEP 2
#elif defined(END_PIN_BEFORE_CUT)
#define BEGIN_STEP 0
#define CUT_STEP 2
#define END_STEP 1
#else
#define BEGIN_STEP 0
#define CUT_STEP 1
#define END_STEP 2
#endif

inline finish_pin_step() {
  backup_step++;
#ifndef ACKNOWLEDGE_PIN_BEFORE_COMMIT
  commit_view()
#endif
}

active proctype system() {
  do
#ifdef PACKS
  :: d_step { !(uploaded & BIT(1 + term)) -> pending_requests = (term == 0 -> 3 : 1); upload(1 + term) }
  FILE_STEPS(0)
  FILE_STEPS(1)
  :: d_step { relocation_source != 0 -> finish_relocation(0); finish_relocation(1); relocation_source = 0 }
#ifdef END_LATER_TERMS
  /* The deposed leader has neither a row nor a request for its successor's pack. */
  :: d_step { term == 1 && (stored & BIT(2)) -> deletions = deletions | BIT(2) }
#endif
#else
  :: d_step { view.generation < 2 -> view.generation++; view.publication = 0 }
  BLOCK_STEPS(1)
  BLOCK_STEPS(2)
  BLOCK_STEPS(3)
  :: d_step { view.extent[0] != 0 -> set_extent(0, 0) }
#endif
  OBJECT_STEPS(1)
  OBJECT_STEPS(2)
  OBJECT_STEPS(3)
  :: d_step { sweep_object != 0 && decided_object == 0 ->
       WHEN(SECOND_SWEEP_CHECK(sweep_object), decide_deletion(sweep_object)); sweep_object = 0 }
  :: d_step { commit_view() }
  :: d_step { term == 0 -> term = 1; copy_rows(view, durable); pending_requests = 0; relocation_source = 0;
       relocated_version[0] = 0; relocated_version[1] = 0; sweep_object = 0; decided_object = 0 }
  :: d_step { backup_step == BEGIN_STEP -> view.pin_clock++; view.pin_begin = view.pin_clock; view.pin_end = OPEN_END; finish_pin_step() }
  :: d_step { backup_step == CUT_STEP -> backup_objects = BIT(durable.extent[0]) | BIT(durable.extent[1]); backup_step++; check_objects() }
  :: d_step { backup_step == END_STEP && view.pin_end != 0 -> view.pin_clock++; view.pin_end = view.pin_clock; finish_pin_step() }
  :: d_step { backup_step == 3 -> backup_step = 4; backup_objects = 0; view.pin_begin = 0; view.pin_end = 0 }
  od
}
