#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <coroutine>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/channel.h"
#include "client/grant_returner.h"
#include "client/handle_signatures.h"
#include "client/send_pacer.h"

namespace fieldlock::client {

/// The state that all exchanges of one library call share.
struct CallContext {
  Credentials credentials;
  TimePoint deadline;
  bool is_cached = true;                          ///< No exchange has been needed so far.
  unsigned stale_count = 0;                       ///< How often an inode that a path led to had been removed.
  std::vector<std::uint64_t> reserving_call_ids;  ///< The lookups whose names are reserved.
  std::vector<LockFence> lock_fences;             ///< Of a mutation.
  std::uint32_t accounted_uid = 0;
  std::shared_ptr<const std::string> job{};
  bool should_cache_result = false;

  /// Returns whether lookups reserve their names. One stale inode usually means a removal, and two mean that
  /// a name keeps being replaced.
  [[nodiscard]] bool is_reserving_names() const { return stale_count >= 2; }
};

class PathWalk;

/// One protocol call, from its first send to its result or timeout.
struct Exchange {
  Call call;
  bool is_shareable = false;  ///< A read whose answer can also serve equal reads.
  bool is_delayed = false;    ///< The first send waits for a backoff.
  /// Valid until the waiting task suspends again. It is null after a timeout; a Mutation then has is_resent
  /// set if a copy may have reached an authority.
  ResultBody* result = nullptr;
  InodeId unreachable_inode{};     ///< Of the CallResult.
  const PathWalk* walk = nullptr;  ///< That continues with the result, if there is one.

  // The rest belongs to CallTable.
  TimePoint deadline;
  TimePoint stale_time;  ///< Halfway to the deadline.
  CallFlow flow;
  std::string_view job;                       ///< That of the CallContext.
  bool is_paced = false;                      ///< It waits in the SendPacer.
  TimePoint send_time;                        ///< The end of the backoff.
  std::optional<std::uint64_t> frame_number;  ///< Set while a copy is sent and unanswered.
  ReturnedKeys::Position return_position{};   ///< Of that copy.
  unsigned refusal_count = 0;
  std::uint64_t leader_id = 0;  ///< The equal read whose answer this one waits for.
  std::vector<std::uint64_t> follower_ids;
  std::coroutine_handle<> waiter;
};

/// The exchanges in flight. It resends them after a refusal or a failover, and times them out with one timer.
/// It resumes waiting tasks directly, so they see the cache as it is at their result.
class CallTable final : private ChannelObserver {
 public:
  CallTable(SessionContext& context, ServerSelector& selector, GrantCache& cache,
            HandleSignatures& signatures)
      : context_(context),
        cache_(cache),
        signatures_(signatures),
        channel_(context, selector, cache, *this) {}

  struct Awaiter : std::suspend_always {
    CallTable& table;
    Exchange& exchange;
    CallContext& call;
    bool await_suspend(std::coroutine_handle<> waiter) { return table.start(exchange, call, waiter); }
  };

  /// Awaiting the result sends exchange.call and sets exchange.result. The waiting task may be destroyed
  /// only together with the table.
  [[nodiscard]] Awaiter perform(Exchange& exchange, CallContext& call) { return {{}, *this, exchange, call}; }

  /// Makes the next perform of `exchange`, which must follow at once, await the mutation that `lookup` has
  /// started.
  void adopt_chained_mutation(Exchange& exchange, const Exchange& lookup);

  /// Precedes another resolution of a path whose inode had been removed.
  void record_stale_inode(CallContext& call);
  /// Must follow the last exchange of `call`.
  void release_names(CallContext& call);

  /// Times out all exchanges, and those that their tasks start next.
  void abort_all();

  [[nodiscard]] Channel& get_channel() { return channel_; }
  [[nodiscard]] const SendPacer& get_pacer() const { return pacer_; }

 private:
  using ReadKey = std::pair<InodeId, std::string>;
  struct Entry {
    Exchange* exchange = nullptr;
    /// Addresses in the other coroutine frames that the result resumes.
    const void* waiter_frame = nullptr;
    const PathWalk* walk = nullptr;
    const CallContext* call = nullptr;
  };

  [[nodiscard]] bool has_calls() const override { return !exchanges_.empty(); }
  [[nodiscard]] bool is_movable() const override;
  void handle_open() override;
  void handle_loss() override;
  void handle_overload(CallFlow flow) override { pacer_.record_overload(flow, context_.get_time()); }
  [[nodiscard]] bool handle_result(CallResult& result) override;
  [[nodiscard]] bool handle_grants(const MutationGrants& grants) override;

  [[nodiscard]] bool start(Exchange& exchange, CallContext& call, std::coroutine_handle<> waiter);
  [[nodiscard]] bool join_equal_read(Exchange& exchange);
  void send_if_ready(Exchange& exchange);
  void send(Exchange& exchange);
  void return_grants(const Mutation& mutation);
  void send_paced_calls();
  void back_off(Exchange& exchange);
  void complete(Exchange& exchange);
  void request_wake(TimePoint time);
  void handle_timer();
  [[nodiscard]] Exchange* find_exchange(std::uint64_t call_id);

  SessionContext& context_;
  GrantCache& cache_;
  HandleSignatures& signatures_;
  Channel channel_;
  SendPacer pacer_;
  GrantReturner returner_{cache_};
  absl::btree_map<std::uint64_t, Entry> exchanges_;
  absl::flat_hash_map<ReadKey, Exchange*> latest_shareable_reads_;
  std::uint64_t last_call_id_ = 0;
  TimePoint rate_window_end_;
  std::uint64_t rate_window_call_id_ = 0;  ///< last_call_id_ at the start of that window.
  bool is_aborting_ = false;
  TimePoint wake_time_ = TimePoint::max();
  TimePoint next_scan_time_;
  Timer timer_;
};

}  // namespace fieldlock::client
