/* One unlink whose inode's shard decides it as the last agent. The coordinator fails over twice and the agent twice,
 * and deposed coordinators keep running. The coordinator resends its request any number of times. Copies for one term
 * of the agent start in order, and may then wait for rows. Once the name is free, a second unlink can remove the link.
 * Follows src/server/transaction/{transaction,coordinator,participant}.cc, Router::send_copy and Cut::resolve_transactions. */
#include "common.pml"

hidden byte removed_at_most_once, outcome_is_unique, name_has_inode, cut_is_consistent, commit_is_durable;

mtype = { idle, running, committing, aborting, committed, aborted, no_row, staged, yes, no };

/* The coordinator's shard: the state of each leader, the current one, and its committed rows. */
mtype leaders[3] = idle;
byte current_leader;
mtype row = no_row;
bool is_stage_committed, has_name = true;
/* Some client or shard has acted on that outcome. */
bool has_commit_effect, has_abort_effect;

/* The agent's shard. */
byte agent_term;
bool has_link = true, has_durable_link = true, is_barred, is_durably_barred;

/* The two latest copies of the request. A finished copy's slot is reused. */
mtype = { sent, started, awaiting_commit };
typedef Copy {
  mtype state = idle;
  mtype reply = idle;
  bool is_branch_finished  /* Another copy has ended the branch on which this one started. */
};
Copy copies[2];
byte latest_copy;
#define C copies[index]
#define OTHER copies[1 - index]

inline record_outcome(effect) {
  effect = true;
  REQUIRE(outcome_is_unique, !(has_commit_effect && has_abort_effect));
  REQUIRE(commit_is_durable, !has_commit_effect || !has_durable_link)
}

inline commit_agent_log() { has_durable_link = has_link; is_durably_barred = is_barred }

/* `is_blocked`: a lock, a grant or the directory's mode is in the way of this copy. */
inline decide_request(index, is_blocked) {
  if
#ifdef CHECK_LINK_BEFORE_BAR
  :: is_barred && has_link -> C.state = idle; C.reply = no
  :: !has_link -> C.state = awaiting_commit
#else
  :: is_barred -> C.state = idle; C.reply = no
#ifndef IGNORE_EARLIER_COPY
  :: !is_barred && !has_link -> C.state = awaiting_commit
#endif
#endif
  :: else ->
    if
    :: is_blocked || C.is_branch_finished -> C.state = idle; C.reply = no
    :: else -> REQUIRE(removed_at_most_once, has_link); has_link = false; C.state = awaiting_commit
    fi
  fi;
  C.is_branch_finished = false;
#ifndef KEEP_BRANCH_AFTER_REFUSAL
  WHEN(OTHER.state == started, OTHER.is_branch_finished = true)
#endif
}

/* The answer follows the commit of the bar, which commits all earlier records too. */
inline handle_resolve(leader) {
  is_barred = true;
#if defined(RESOLVE_BEFORE_COMMIT)
  is_durably_barred = true;
#else
  commit_agent_log();
#endif
#ifdef NO_BAR
  is_barred = false; is_durably_barred = false;
#endif
  leaders[leader] = (has_link -> aborting : committing)
}

inline drop_copy(index) { C.state = idle; C.is_branch_finished = false }

#ifdef SEND_BEFORE_STAGE
#define MAY_SEND (leaders[0] == running)
#else
#define MAY_SEND (leaders[0] == running && is_stage_committed)
#endif
#ifdef ACCEPT_EARLIER_REPLY
#define IS_ACCEPTED(index) (leaders[0] == running)
#else
#define IS_ACCEPTED(index) (leaders[0] == running && latest_copy == index)
#endif
#ifdef REPLY_BEFORE_COMMIT
#define MAY_REPLY true
#else
#define MAY_REPLY !has_durable_link
#endif
#ifdef VOLATILE_ABORT
#define FIRST_ABORT_STATE aborted
#else
#define FIRST_ABORT_STATE aborting
#endif
#ifdef CUT_IGNORES_LINK
#define IS_COMMITTED_IN_CUT false
#else
#define IS_COMMITTED_IN_CUT (row == staged && !has_durable_link)
#endif

#define COPY_STEPS(index) \
  :: d_step { MAY_SEND && latest_copy != index && copies[index].state == idle -> \
       latest_copy = index; copies[index].state = sent; copies[index].reply = idle } \
  :: d_step { copies[index].state == sent -> copies[index].state = idle } \
  :: d_step { copies[index].state == sent && (latest_copy != index || copies[1 - index].state != sent) -> \
       copies[index].state = started } \
  :: d_step { copies[index].state == started -> decide_request(index, false) } \
  :: d_step { copies[index].state == started -> decide_request(index, true) } \
  :: d_step { copies[index].state == awaiting_commit && MAY_REPLY -> copies[index].state = idle; copies[index].reply = yes } \
  :: d_step { IS_ACCEPTED(index) && copies[index].reply == yes -> leaders[0] = committing; record_outcome(has_commit_effect) } \
  :: d_step { IS_ACCEPTED(index) && copies[index].reply == no -> leaders[0] = FIRST_ABORT_STATE }

/* Only the current leader's records commit. */
#define LEADER_STEPS(leader) \
  :: d_step { current_leader == leader && leaders[leader] == committing -> \
       row = no_row; has_name = false; leaders[leader] = committed; record_outcome(has_commit_effect) } \
  :: d_step { current_leader == leader && leaders[leader] == aborting -> row = no_row; leaders[leader] = aborted } \
  :: d_step { leaders[leader] == aborted -> record_outcome(has_abort_effect) }

#define SUCCESSOR_STEPS(leader) \
  :: d_step { current_leader == leader - 1 -> current_leader = leader; WHEN(row == staged, leaders[leader] = running) } \
  :: d_step { leaders[leader] == running -> handle_resolve(leader) }

active proctype system() {
  leaders[0] = running;
  do
  COPY_STEPS(0)
  COPY_STEPS(1)
  LEADER_STEPS(0)
  LEADER_STEPS(1)
  LEADER_STEPS(2)
  SUCCESSOR_STEPS(1)
  SUCCESSOR_STEPS(2)
  :: d_step { current_leader == 0 && !is_stage_committed && leaders[0] == running -> is_stage_committed = true; row = staged }
  :: d_step { commit_agent_log() }
  /* A copy addresses one term, so no later leader executes it. */
  :: d_step { agent_term < 2 -> agent_term++; has_link = has_durable_link; is_barred = is_durably_barred;
       drop_copy(0); drop_copy(1) }
  /* The name is unlocked and bound, and another transaction removes it. */
  :: d_step { is_stage_committed && row == no_row && has_name && has_link ->
       has_name = false; has_link = false; commit_agent_log(); record_outcome(has_abort_effect) }
  :: d_step { row == no_row -> REQUIRE(name_has_inode, has_name == has_durable_link) }
  /* A backup or a scrub reads the committed rows of both shards. */
  :: d_step { row == staged -> REQUIRE(cut_is_consistent, IS_COMMITTED_IN_CUT == !has_durable_link) }
  od
}
