/* Two mounts each append or overwrite one byte of a file and close it, while the library sets its size and a
 * reader recovers its size. A lock can be taken away at any time, so a mount may be paused or dead at each step.
 * Follows src/server/namespace/{operations/set_size,content_planning}.cc and
 * src/mount/directory_path/{write_lock,writer_recovery}.cc. */
#include "common.pml"

hidden byte closed_bytes_stay, discarded_bytes_never_return, contents_exist;

#define MAX_SIZE 4
#define GENERATION_COUNT 4
/* The values of bytes. A hole is 0, and mount N writes N, which is also its writer id. */
#define OLD_BYTE 3
#define TRUNCATED_BYTE 4

/* The data directory. */
typedef ContentFile { byte length; byte bytes[MAX_SIZE] };
ContentFile files[GENERATION_COUNT];

/* The size group. `is_ctime_changed` refers to the ctime that the reader saw. */
byte size = 1, written_size = 1, generation, last_generation, writer;
byte tail_end = MAX_SIZE;
bool is_tail_valid, is_abandoned, is_ctime_changed = true;
/* The checksum of the latest copy stands for the copy itself. */
ContentFile checksum;
byte checksum_source = GENERATION_COUNT;

/* What reads must return, for each value. */
typedef Write {
  byte offset;
  bool has_returned, is_closed;
  bool is_current;  /* No later lock holder or truncation has addressed its offset. */
  bool is_discarded
};
Write writes[TRUNCATED_BYTE + 1];
bool has_had_writer;  /* The mounts are symmetric, so the first one goes first. */
hidden byte position, value;

#define READ(offset) ((offset) < written_size -> files[generation].bytes[offset] : 0)

inline check_reads() {
  REQUIRE(contents_exist, files[generation].length >= written_size && size >= written_size);
  for (value : 1 .. TRUNCATED_BYTE) {
    REQUIRE(closed_bytes_stay,
            !(writes[value].is_closed && writes[value].is_current) || READ(writes[value].offset) == value);
    REQUIRE(discarded_bytes_never_return, !writes[value].is_discarded || READ(writes[value].offset) != value)
  }
}

inline copy_file(target, source, new_length) {
  for (position : 0 .. MAX_SIZE - 1) { target.bytes[position] = (position < new_length -> source.bytes[position] : 0) };
  target.length = new_length
}

inline extend_file(end_offset) {
  written_size = MAX(written_size, MIN(end_offset, tail_end)); size = MAX(size, written_size); is_ctime_changed = true
}

inline revoke_lock() {
#ifndef REUSE_ABANDONED_GENERATION
  is_abandoned = is_abandoned || writer != 0;
#endif
  writer = 0
}

inline switch_generation(target) {
  generation = target; is_abandoned = false; tail_end = MAX_SIZE; checksum_source = GENERATION_COUNT
}

#ifdef SWITCH_TO_SHORT_COPY
#define IS_COPY_COMPLETE true
#else
#define IS_COPY_COMPLETE (length >= written_size)
#endif

inline replace_abandoned_generation() {
  atomic {
    source = generation; length = (is_tail_valid -> tail_end : written_size);
    WHEN(is_abandoned, last_generation < GENERATION_COUNT - 1; last_generation++; target = last_generation);
#ifdef SHARE_COPY_TARGET
    WHEN(is_abandoned, target = generation + 1)
#endif
  };
  if
  :: target == 0
  :: else ->
    length = MIN(length, files[source].length);
    atomic { copy_file(files[target], files[source], length); check_reads() };
    atomic {
      if
      :: is_abandoned && generation == source && IS_COPY_COMPLETE ->
        WHEN(is_tail_valid && length > written_size, extend_file(length));
        WHEN(length > tail_end, is_tail_valid = false);
        switch_generation(target);
        WHEN(is_tail_valid, checksum_source = source; copy_file(checksum, files[target], length));
        check_reads()
      :: else
      fi
    }
  fi;
  atomic { source = 0; target = 0; length = 0 }
}

proctype mount(byte id) {
  byte own_generation, own_written_size, source, target, length;
  bool is_own_tail_valid;
acquire:
  do
  :: atomic {
      id == 1 || has_had_writer -> has_had_writer = true;
      revoke_lock();
      if
      :: is_abandoned
      :: else ->
        writer = id; own_generation = generation; own_written_size = written_size;
        is_own_tail_valid = is_tail_valid;
        if
        :: writes[id].offset = size
        :: writes[id].offset = 0;
          for (value : 1 .. OLD_BYTE) { WHEN(writes[value].offset == 0, writes[value].is_current = false) }
        fi;
        writes[id].is_current = true;
        break
      fi
    };
    replace_abandoned_generation()
  od;
#ifndef SKIP_TRIM
  atomic { copy_file(files[own_generation], files[own_generation], own_written_size); check_reads() };
#endif
  atomic {
    WHEN(!is_own_tail_valid && writer != id, goto acquire);
    WHEN(!is_own_tail_valid, is_tail_valid = true)
  };
  /* The client of a network file system sends the byte at any time after the write has returned. */
  writes[id].has_returned = writer == id;
  atomic {
    files[own_generation].bytes[writes[id].offset] = id;
    files[own_generation].length = MAX(files[own_generation].length, writes[id].offset + 1);
    check_reads()
  };
  atomic {
#ifdef PUBLISH_WITHOUT_LOCK
    writer = id;
#endif
    WHEN(writer == id, extend_file(writes[id].offset + 1); writer = 0; writes[id].is_closed = true);
    check_reads()
  };
  WHEN(!writes[id].is_closed && generation == own_generation && is_tail_valid, replace_abandoned_generation());
  atomic {
    if
    :: !writes[id].is_closed && checksum_source == own_generation ->
      writes[id].is_closed = true;
#ifndef TRUST_ANY_COPY
      for (position : 0 .. MAX_SIZE - 1) {
        WHEN(checksum.bytes[position] != files[own_generation].bytes[position], writes[id].is_closed = false)
      };
#endif
      check_reads()
    :: else
    fi
  }
}

proctype library() {
  atomic {
    last_generation < GENERATION_COUNT - 1;
#ifndef TRUNCATE_WITHOUT_RECALL
    revoke_lock();
#endif
    select(size : 0 .. 2); is_ctime_changed = true;
    if
    :: size > written_size && is_abandoned && is_tail_valid -> tail_end = MIN(tail_end, size)
    :: size < written_size || (is_abandoned && (size == written_size || !is_tail_valid)) ->
      written_size = MIN(written_size, size);
#ifndef KEEP_TAIL_VALID
      is_tail_valid = size == 0;
#endif
      WHEN(size == 0, last_generation++; switch_generation(last_generation))
    :: else
    fi;
    for (value : 1 .. OLD_BYTE) {
      WHEN(writes[value].offset >= size,
           writes[value].is_current = false; writes[value].is_discarded = writes[value].has_returned)
    };
    check_reads()
  }
}

proctype reader() {
  byte seen_writer, seen_generation, length;
  atomic {
    is_tail_valid && (writer != 0 || is_abandoned) ->
    seen_writer = writer; seen_generation = generation; is_ctime_changed = false
  };
  length = files[seen_generation].length;
  atomic {
#ifdef RECOVER_OUTDATED_LENGTH
    seen_writer = writer; is_ctime_changed = false;
#endif
    WHEN(writer == seen_writer && generation == seen_generation && !is_ctime_changed && is_tail_valid,
         extend_file(length));
    seen_writer = 0; seen_generation = 0; is_ctime_changed = true; length = 0;
    check_reads()
  }
}

/* The file starts as release 0.1.0 can leave it, with a truncated byte in its content file. */
init {
  atomic {
    files[0].length = 2; files[0].bytes[0] = OLD_BYTE; files[0].bytes[1] = TRUNCATED_BYTE;
    writes[OLD_BYTE].has_returned = true; writes[OLD_BYTE].is_closed = true; writes[OLD_BYTE].is_current = true;
    writes[TRUNCATED_BYTE].offset = 1; writes[TRUNCATED_BYTE].is_discarded = true;
#ifdef TRUST_OLD_TAIL
    is_tail_valid = true;
#endif
    run mount(1); run mount(2); run library(); run reader()
  };
  /* A process may stop for good, because the generations are bounded or there is nothing to recover. */
  do :: timeout od
}
