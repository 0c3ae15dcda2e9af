#include "server/replication/shard_log_bridge.h"

#include <optional>
#include <utility>

#include "common/base/check.h"
#include "server/replication/shard_replica.h"

namespace fieldlock {

/// Constructed on the replicator's loop, and then used only on the listener's.
class ShardLogBridge::Proxy final : public ShardLog {
 public:
  Proxy(ShardLogBridge& bridge, const Source& source)
      : bridge_(bridge),
        shard_(source.replica->get_shard()),
        term_(source.replica->get_term()),
        has_term_ended_(source.has_term_ended),
        predecessor_contact_bound_(source.replica->get_predecessor_contact_bound()),
        initial_payloads_(source.replica->get_payloads_after_checkpoint()),
        last_index_(source.replica->get_last_index()),
        progress_(source.published_progress) {}

  void set_progress(const LogProgress& progress) { progress_ = progress; }
  void drop_initial_payloads() { initial_payloads_.reset(); }

  [[nodiscard]] Term get_term() const override { return term_; }
  [[nodiscard]] bool has_term_ended() const override { return *has_term_ended_; }
  [[nodiscard]] LogIndex get_last_index() const override { return last_index_; }
  [[nodiscard]] LogIndex get_commit_index() const override { return progress_.commit_index; }
  [[nodiscard]] LogIndex get_checkpoint_index() const override { return progress_.checkpoint_index; }
  [[nodiscard]] bool is_ready_for_proposal() const override { return last_index_ < progress_.proposal_limit; }
  [[nodiscard]] bool is_out_of_space() const override { return progress_.is_out_of_space; }
  [[nodiscard]] bool is_space_critical() const override { return progress_.is_space_critical; }
  [[nodiscard]] TimePoint get_quorum_contact_time() const override { return progress_.quorum_contact_time; }
  [[nodiscard]] TimePoint get_predecessor_contact_bound() const override {
    return predecessor_contact_bound_;
  }

  [[nodiscard]] bool has_read_lease() const override {
    return bridge_.listener_scheduler_.get_time() < progress_.read_lease_end && !has_term_ended();
  }

  [[nodiscard]] std::vector<SharedBytes> get_payloads_after_checkpoint() const override {
    if (!initial_payloads_)
      abort_with_message("a log's payloads are read only inside on_leadership_acquired");
    return *initial_payloads_;
  }

  void propose(SharedBytes payload) override {
    ++last_index_;
    bridge_.post_to_replicator_(
        [&bridge = bridge_, shard = shard_, term = term_, payload = std::move(payload)]() mutable {
          bridge.receive_proposal(shard, term, std::move(payload));
        });
  }

  void record_excess_bytes(std::size_t byte_count) override {
    bridge_.post_to_replicator_([&bridge = bridge_, shard = shard_, byte_count] {
      if (const auto source = bridge.sources_.find(shard); source != bridge.sources_.end())
        source->second.replica->record_excess_bytes(byte_count);
    });
  }

  void set_awaits_lease_expiry(bool awaits_expiry) override {
    bridge_.post_to_replicator_([&bridge = bridge_, shard = shard_, awaits_expiry] {
      if (const auto source = bridge.sources_.find(shard); source != bridge.sources_.end())
        source->second.replica->set_awaits_lease_expiry(awaits_expiry);
    });
  }

 private:
  ShardLogBridge& bridge_;
  ShardId shard_;
  Term term_;
  std::shared_ptr<const std::atomic<bool>> has_term_ended_;
  TimePoint predecessor_contact_bound_;
  std::optional<std::vector<SharedBytes>> initial_payloads_;
  LogIndex last_index_;
  LogProgress progress_;
};

ShardLogBridge::ShardLogBridge(ShardLogListener& listener, const Scheduler& listener_scheduler,
                               Poster post_to_listener, Poster post_to_replicator)
    : post_to_listener_(std::move(post_to_listener)),
      listener_(listener),
      listener_scheduler_(listener_scheduler),
      post_to_replicator_(std::move(post_to_replicator)) {}

ShardLogBridge::~ShardLogBridge() = default;

void ShardLogBridge::begin_term(ShardReplica& replica) {
  const ShardId shard = replica.get_shard();
  const auto [source, is_new] = sources_.try_emplace(
      shard, Source{&replica, std::make_shared<std::atomic<bool>>(), replica.get_progress()});
  check(is_new, "a shard has one proxy at a time");
  post_to_listener_([this, shard, new_proxy = std::make_unique<Proxy>(*this, source->second)]() mutable {
    Proxy& proxy = *(proxies_[shard] = std::move(new_proxy));
    listener_.on_leadership_acquired(shard, proxy);
    proxy.drop_initial_payloads();
  });
}

void ShardLogBridge::end_term(ShardId shard) {
  const auto source = sources_.extract(shard);
  if (!source) return;
  *source.mapped().has_term_ended = true;
  post_to_listener_([this, shard] {
    listener_.on_leadership_lost(shard);
    proxies_.erase(shard);
  });
}

void ShardLogBridge::record_progress(ShardId shard) {
  if (const auto source = sources_.find(shard); source != sources_.end())
    source->second.has_progressed = true;
}

void ShardLogBridge::receive_proposal(ShardId shard, Term term, SharedBytes payload) {
  const auto source = sources_.find(shard);
  if (source != sources_.end() && source->second.replica->get_term() == term)
    source->second.proposals.push_back(std::move(payload));
}

void ShardLogBridge::append_proposals() {
  for (auto& [shard, source] : sources_) {
    for (SharedBytes& payload : source.proposals) source.replica->propose(std::move(payload));
    source.proposals.clear();
  }
}

void ShardLogBridge::publish_progress() {
  for (auto& [shard, source] : sources_) {
    const LogProgress progress = source.replica->get_progress();
    const LogProgress& published = source.published_progress;
    // A sole voter's contact time is the current time, which is no reason to wake the other loop.
    if (!std::exchange(source.has_progressed, false) &&
        progress.checkpoint_index == published.checkpoint_index &&
        progress.proposal_limit == published.proposal_limit &&
        progress.is_out_of_space == published.is_out_of_space &&
        progress.is_space_critical == published.is_space_critical)
      continue;
    source.published_progress = progress;
    post_to_listener_([this, shard, progress] {
      proxies_.at(shard)->set_progress(progress);
      listener_.on_progress(shard);
    });
  }
}

}  // namespace fieldlock
