#pragma once

#include <memory>
#include <set>

#include "server/locking/holder/grant_holder.h"
#include "server/locking/holder/reserved_name.h"
#include "server/locking/ownership_cache.h"
#include "server/session/shared_reads.h"

namespace fieldlock {

/// Groups of an inode. Each was current at some time during the read.
struct InodeRead {
  Status status = Status::ok;
  InodeValue value;
  CachedGroups
      cached_groups;  ///< For each group of `value`, the cached value that had the same value, if any.
};

struct NameRead {
  InodeRead inode;              ///< Status::not_found: the name is absent. Status::stale: the directory is.
  CachedValueReference cached;  ///< The cached value that had the same binding, if any.
};

/// Reads from valid cached values, and from the authorities for the rest.
class Reader final : public OwnershipCache {
 public:
  Reader(ServerContext context, Router& router, ServerCache& cache, GrantHolder& holder);

  // The next two fill `read`, which must have its default value. Their arguments must outlive the task.

  Task<> read_inode(InodeId inode, const Selection& selection, InodeRead& read);
  /// Checks no permission. The lookup makes `reservation`, if there is one.
  Task<> read_name(const Target& target, const Selection& selection, NameRead& read,
                   const ReservedName* reservation = nullptr);
  /// See GrantHolder::get_return_position.
  [[nodiscard]] ReturnedKeys::Position get_return_position() const { return holder_.get_return_position(); }
  /// Caches the read of `target` that accompanies the result of a mutation. It must have a value.
  [[nodiscard]] NameRead accept_mutation_read(ShardId shard, Target target, ReturnedKeys::Position position,
                                              ShardReadResult&& result);
  [[nodiscard]] std::unique_ptr<ReservedName> make_reservation(const Target& target);
  /// Reads the ownership of `directory` and checks `access_mask`. `credentials` must outlive the task.
  Task<InodeRead> read_directory(InodeId directory, const Credentials& credentials,
                                 std::uint32_t access_mask);
  /// Returns whether a cached value shows that read_directory would succeed.
  [[nodiscard]] bool has_cached_access(InodeId directory, const Credentials& credentials,
                                       std::uint32_t access_mask);
  [[nodiscard]] WorkQueue& get_work_queue() const { return context_.scheduler.get_work_queue(); }
  Task<TotalsResult> read_totals(InodeId directory) { return totals_reads_.read(directory); }

  [[nodiscard]] std::optional<OwnershipGroup> find_ownership(InodeId directory) override;
  [[nodiscard]] std::optional<OwnershipGroup> find_ownership_lower_bound(InodeId directory) override;
  [[nodiscard]] bool is_cached_non_directory(InodeId inode) override;
  Task<> fetch_ownership(InodeId directory) override;

 private:
  /// Fills `read` from cached values. Returns whether the inode's existence, type and link target are known.
  bool read_cached_groups(InodeId inode, const Selection& selection, InodeRead& read);
  [[nodiscard]] bool is_usable(const CachedValue& cached, const Selection& selection) const;
  /// Adds the groups of `selection` that `read` lacks. Without `is_known`, it reads at least the type.
  /// `follows_lookup` selects GrantHolder::fetch_after_lookup.
  Task<> complete_read(InodeId inode, const Selection& selection, bool is_known, InodeRead& read,
                       bool follows_lookup = false);
  Task<> add_statistics(InodeId directory, InodeRead& read);
  /// Fills `read` with `binding` and the cached groups of its inode. Returns as read_cached_groups does.
  bool read_binding(const std::optional<Binding>& binding, const Selection& selection, InodeRead& read);
  /// Moves the answer to a lookup into `read`. Returns as read_cached_groups does.
  bool accept_lookup(FetchResult& fetched, const Selection& selection, NameRead& read);

  template <class Request>
  Task<typename Request::Result> call_home_shard(InodeId inode, Request request) {
    co_return co_await router_.call(get_home_shard(inode), std::move(request));
  }
  Task<Status> request_ownership(InodeId directory);
  Task<> replace_lower_bound(InodeId directory);

  ServerContext context_;
  Router& router_;
  ServerCache& cache_;
  GrantHolder& holder_;
  SharedReads<ShardReadResult> dirstat_reads_;
  SharedReads<TotalsResult> totals_reads_;
  SharedReads<Status> ownership_reads_;
  std::set<InodeId> bounded_directories_;  ///< Whose cached value is being fetched to replace a lower bound.
  std::uint64_t reservation_count_ = 0;
  TaskScope tasks_;
};

}  // namespace fieldlock
