#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "client/reader_writer_lock.h"
#include "common/base/clock.h"
#include "common/protocol/client_messages.h"
#include "common/protocol/returned_keys.h"

namespace fieldlock::client {

struct CachedName {
  std::string name;
  std::optional<Binding> binding;  ///< Empty: the name is absent.
  std::string link_target;
};

/// The lease of a session and the values that it holds grants on. The session's thread changes it and reads
/// it freely; other threads use the const methods under a shared hold of get_lock.
class GrantCache {
 public:
  /// An entry counts once toward `capacity`, and once more for each 256 bytes of xattrs or link target.
  explicit GrantCache(std::size_t capacity, bool requires_ancestors = false)
      : requires_ancestors_(requires_ancestors), capacity_(capacity) {
    renew_directory_version();
  }

  [[nodiscard]] const ReaderWriterLock& get_lock() const { return lock_; }
  [[nodiscard]] bool is_lease_valid(TimePoint now) const { return now < lease_expiry_; }
  /// Returns whether a value may answer a call by handle only if the user can search the handle's ancestors.
  [[nodiscard]] bool requires_ancestors() const { return requires_ancestors_; }

  /// The results are valid only with a valid lease, and until the next change.
  [[nodiscard]] const CachedName* find_name(InodeId directory, std::string_view name) const;
  /// The value has exactly the granted groups, and at least one.
  [[nodiscard]] const InodeValue* find_inode(InodeId inode) const;
  /// Changes whenever a directory's binding or ownership is dropped or replaced. No two caches share a value.
  [[nodiscard]] std::uint64_t get_directory_version() const { return directory_version_; }

  /// Returns what counts toward the capacity.
  [[nodiscard]] std::size_t get_weight() const { return weight_; }

  /// Records a read, so that the session keeps its lease.
  void mark_read() const {
    if (!was_read_.load(std::memory_order_relaxed)) was_read_.store(true, std::memory_order_relaxed);
  }
  /// Returns whether mark_read was called since the last call.
  [[nodiscard]] bool take_read_mark() { return was_read_.exchange(false, std::memory_order_relaxed); }

  /// Drops all grants and the lease.
  void reset();
  /// The cache must be empty.
  void set_name_hash_seed(std::uint64_t name_hash_seed);
  void update_lease(const LeaseUpdate& update, TimePoint now);
  /// Stores what `result` grants. It answers a read of `target` and `further_steps`, sent at `position`.
  void insert(const Target& target, std::span<const PathStep> further_steps, const ReadResult& result,
              ReturnedKeys::Position position, TimePoint now);
  void revoke(std::span<const GrantKey> keys);

  [[nodiscard]] GrantKey make_name_key(InodeId directory, std::string_view name) const;
  [[nodiscard]] bool has_grant(const GrantKey& key) const;
  /// Drops `keys`, which the caller sends in a GrantReturn before any further call.
  void return_grants(std::span<const GrantKey> keys);
  [[nodiscard]] ReturnedKeys::Position get_return_position() const { return returned_keys_.get_position(); }
  /// Needs a session without a call in flight.
  void forget_returned_keys() { returned_keys_.forget_keys(); }

 private:
  template <class Value>
  struct Entry {
    Value value;
    std::size_t weight = 0;
    std::uint64_t insertion_position = 0;  ///< inserted_weight_ before this entry was last stored.
  };
  using NameKey = std::pair<InodeId, std::uint64_t>;

  void clear();
  void renew_directory_version();
  /// `result` is a ReadResult or a PathStepResult.
  void insert_lookup(InodeId directory, const std::string& name, const auto& result,
                     ReturnedKeys::Position position);
  void insert_name(const GrantKey& key, const std::string& name, const std::optional<InodeValue>& value);
  void insert_inode(const InodeValue& value, ReturnedKeys::Position position);
  void revoke_group(InodeId inode, Groups group);
  template <class Value>
  void update_weight(Entry<Value>& entry, std::size_t byte_count);
  void evict_oldest_half();

  ReaderWriterLock lock_;
  mutable std::atomic<bool> was_read_ = false;
  bool requires_ancestors_;
  TimePoint lease_expiry_ = TimePoint::min();
  std::uint64_t directory_version_ = 0;
  std::uint64_t lease_epoch_ = 0;
  std::uint64_t name_hash_seed_ = 0;
  absl::flat_hash_map<NameKey, Entry<CachedName>> names_;
  absl::node_hash_map<InodeId, Entry<InodeValue>> inodes_;
  std::size_t capacity_;
  std::size_t weight_ = 0;
  std::uint64_t inserted_weight_ = 0;
  ReturnedKeys returned_keys_;
};

}  // namespace fieldlock::client
