/* Two contributors report to a directory's home, which reports to the directory's entry, while a reader
 * gathers. Follows src/server/totals. Any shard may crash at any time, which drops its uncommitted changes. */
#include "common.pml"

#define HOME 2
#define PARENT 3
#define SENDER_COUNT 3
#define RECEIVER(sender) (sender == HOME -> PARENT : HOME)
#define MAX_VERSION(contributor) (2 - contributor)

hidden byte totals_are_exact, gather_is_fresh, loop_index;

typedef Counter { byte version; short count };
typedef ShardState {
  Counter own;  /* A contribution; on HOME, the part's version; on PARENT, the nested count. */
  Counter accounted[2];
  bool is_unreported
};
ShardState latest[4], committed[4];

/* A report may be delivered any number of times, and a delayed copy outlives its call and its sender. */
mtype = { idle, sent, received, acknowledged };
mtype call_state[SENDER_COUNT] = idle;
Counter report[SENDER_COUNT], delayed_report[SENDER_COUNT];
byte reported_part_version[SENDER_COUNT];

inline copy_counter(to, from) { to.version = from.version; to.count = from.count }
inline copy_state(target, source) {
  copy_counter(target.own, source.own);
  copy_counter(target.accounted[0], source.accounted[0]);
  copy_counter(target.accounted[1], source.accounted[1]);
  target.is_unreported = source.is_unreported
}
inline end_call(sender) {
  call_state[sender] = idle; report[sender].version = 0; report[sender].count = 0;
  reported_part_version[sender] = 0
}

inline change_count(contributor, difference) {
  latest[contributor].own.version++;
  latest[contributor].own.count = latest[contributor].own.count + difference;
  latest[contributor].is_unreported = true
}

#ifdef REPORT_UNCOMMITTED
#define REPORTED latest
#else
#define REPORTED committed
#endif
inline send_report(sender) {
  call_state[sender] = sent;
  reported_part_version[sender] = REPORTED[sender].own.version;
  report[sender].version =
      REPORTED[sender].own.version + REPORTED[sender].accounted[0].version + REPORTED[sender].accounted[1].version;
  report[sender].count =
      REPORTED[sender].own.count + REPORTED[sender].accounted[0].count + REPORTED[sender].accounted[1].count
}

#define ACCOUNTED(sender) latest[RECEIVER(sender)].accounted[sender % 2]
#ifdef NO_VERSION_CHECK
#define IS_NEWER(message) (message.version != ACCOUNTED(sender).version && latest[HOME].own.version < 4)
#else
#define IS_NEWER(message) (message.version > ACCOUNTED(sender).version)
#endif
inline account_report(sender, message) {
  if
  :: IS_NEWER(message) && sender == HOME ->
    latest[PARENT].own.count = latest[PARENT].own.count + message.count;
#ifndef COUNT_REPORT_TWICE
    latest[PARENT].own.count = latest[PARENT].own.count - ACCOUNTED(sender).count;
#endif
    copy_counter(ACCOUNTED(sender), message)
  :: IS_NEWER(message) && sender != HOME ->
    copy_counter(ACCOUNTED(sender), message);
    latest[HOME].own.version++; latest[HOME].is_unreported = true
  :: else -> skip
  fi
}

inline record_outcome(sender) {
#ifdef CLEAR_AFTER_OLD_REPORT
  latest[sender].is_unreported = false;
#else
  WHEN(latest[sender].own.version == reported_part_version[sender], latest[sender].is_unreported = false);
#endif
  end_call(sender)
}

inline resolve_received_reports(shard, next_state) {
  for (loop_index : 0 .. SENDER_COUNT - 1) {
    WHEN(RECEIVER(loop_index) == shard && call_state[loop_index] == received, call_state[loop_index] = next_state)
  };
  skip
}

/* A rollup makes the home report a prediction. Its count is one that the directory never has. */
mtype = { unused, reserved, released };
mtype prediction_state = unused;
Counter prediction;

#ifdef PREDICTION_SHARES_VERSION
#define RESERVED_VERSION_COUNT 1
#else
#define RESERVED_VERSION_COUNT 2
#endif
inline reserve_prediction() {
  prediction.version =
      latest[HOME].own.version + latest[HOME].accounted[0].version + latest[HOME].accounted[1].version + 1;
  prediction.count = 9;
  latest[HOME].own.version = latest[HOME].own.version + RESERVED_VERSION_COUNT;
  latest[HOME].is_unreported = true;
#ifdef PREDICT_BEFORE_COMMIT
  prediction_state = released
#else
  prediction_state = reserved
#endif
}
inline resolve_prediction(shard, next_state) {
  WHEN(shard == HOME && prediction_state == reserved, prediction_state = next_state);
  WHEN(prediction_state == unused, prediction.version = 0; prediction.count = 0)
}

/* The gather. A reader's floor is each contributor's committed version when it arrived. */
mtype = { absent, waiting, joined };
mtype reader = absent;
bool is_gathering, is_gathered[2];
byte reader_floor[2], gathered_version[2];

inline reset_gather() {
  is_gathering = false;
  for (loop_index : 0 .. 1) {
    is_gathered[loop_index] = false; gathered_version[loop_index] = 0;
    WHEN(reader == joined, reader_floor[loop_index] = 0)
  };
  WHEN(reader == joined, reader = absent)
}

inline crash_shard(shard) {
  copy_state(latest[shard], committed[shard]);
  WHEN(shard != PARENT, end_call(shard));
  resolve_received_reports(shard, sent);
  resolve_prediction(shard, unused);
  WHEN(shard == HOME, reset_gather())
}

#ifdef ACKNOWLEDGE_BEFORE_COMMIT
#define HANDLED acknowledged
#else
#define HANDLED received
#endif
#ifdef JOIN_RUNNING_GATHER
#define ARRIVED (is_gathering -> joined : waiting)
#else
#define ARRIVED waiting
#endif

#define CONTRIBUTOR_STEPS(shard) \
  :: d_step { latest[shard].own.version < MAX_VERSION(shard) -> change_count(shard, 1) } \
  :: d_step { latest[shard].own.version < MAX_VERSION(shard) && latest[shard].own.count > 0 -> \
       change_count(shard, -1) }
#define SENDER_STEPS(shard) \
  :: d_step { call_state[shard] == idle && REPORTED[shard].is_unreported -> send_report(shard) } \
  :: d_step { call_state[shard] == sent -> account_report(shard, report[shard]); call_state[shard] = HANDLED } \
  :: d_step { call_state[shard] == acknowledged -> record_outcome(shard) }
#define DELAY_STEPS(shard) \
  :: d_step { call_state[shard] == sent -> copy_counter(delayed_report[shard], report[shard]) } \
  :: d_step { account_report(shard, delayed_report[shard]) }
#define SHARD_STEPS(shard) \
  :: d_step { copy_state(committed[shard], latest[shard]); resolve_received_reports(shard, acknowledged); \
       resolve_prediction(shard, released) } \
  :: d_step { crash_shard(shard) }
#define GATHER_STEP(shard) \
  :: d_step { is_gathering && !is_gathered[shard] -> \
       is_gathered[shard] = true; gathered_version[shard] = committed[shard].own.version }
#define IS_REPORTED(shard) (!latest[shard].is_unreported && !committed[shard].is_unreported)
#define IS_FRESH(shard) (gathered_version[shard] >= reader_floor[shard])

active proctype system() {
  do
  CONTRIBUTOR_STEPS(0) CONTRIBUTOR_STEPS(1)
  SHARD_STEPS(0) SHARD_STEPS(1) SHARD_STEPS(HOME) SHARD_STEPS(PARENT)
/* A gather writes nothing and reads no report, so the two halves are searched separately. */
#ifdef GATHER
  GATHER_STEP(0) GATHER_STEP(1)
  :: d_step { reader == absent -> reader = ARRIVED;
       reader_floor[0] = committed[0].own.version; reader_floor[1] = committed[1].own.version }
  :: d_step { !is_gathering -> is_gathering = true; WHEN(reader == waiting, reader = joined) }
  :: d_step { is_gathered[0] && is_gathered[1] ->
       REQUIRE(gather_is_fresh, reader != joined || IS_FRESH(0) && IS_FRESH(1)); reset_gather() }
#else
  SENDER_STEPS(0) SENDER_STEPS(1) SENDER_STEPS(HOME)
  DELAY_STEPS(HOME)
#ifdef ROLLUP
  :: d_step { prediction_state == unused -> reserve_prediction() }
  :: d_step { prediction_state == released -> account_report(HOME, prediction) }
#else
  DELAY_STEPS(0)
#endif
  :: d_step { IS_REPORTED(0) && IS_REPORTED(1) && IS_REPORTED(HOME) ->
       REQUIRE(totals_are_exact, committed[PARENT].own.count == committed[0].own.count + committed[1].own.count) }
#endif
  od
}
