#pragma once

#include <cstdint>
#include <memory>
#include <set>

#include "common/protocol/store_location.h"
#include "contents/format/object_names.h"
#include "contents/store/object_store.h"
#include "server/mesh/routing/router.h"
#include "server/namespace/workspace.h"

namespace fieldlock {

/// The content store as one authority uses it, and the names that it may still refer to.
///
/// A name is closed when no later commit can add a reference to it. Whoever deletes an object first
/// establishes that, then reads the object's row, and then waits until what it has read is readable.
class ShardStore {
 public:
  /// The name is open while a copy of the pointer exists.
  using OpenPack = std::shared_ptr<const ObjectId>;

  /// `store` and `location` are null if the cluster has no content store.
  ShardStore(ServerContext context, Router& router, ShardNamespace& space, ObjectStore* store,
             const StoreLocation* location, void (*log_warning)(std::string_view) = nullptr);

  /// Starts to read the epoch. The authority serves, and has a store.
  void start();

  /// These need ShardNamespace::has_store.
  [[nodiscard]] ObjectStore& get_objects() const { return *store_; }
  [[nodiscard]] const StoreLocation& get_location() const { return *location_; }
  /// Yields the epoch of new objects. The methods below need an earlier wait.
  Task<NamespaceEpoch> wait_for_epoch();

  /// Returns a name that has never been used.
  [[nodiscard]] OpenPack open_pack();
  /// Reads the inode of a block through `workspace`. The result counts only if that is complete afterwards.
  [[nodiscard]] bool is_closed(Workspace& workspace, const ObjectKey& object) const;

  /// Returns whether the store has recently accepted a PUT. It probes the store while callers keep asking.
  [[nodiscard]] bool is_known_writable();

  /// Starts the server's probes of the store, and logs `message` at most once a minute.
  void report_failure(std::string_view message);

 private:
  Task<> read_epoch();
  Task<> probe_store();

  ServerContext context_;
  Router& router_;
  ShardNamespace& space_;
  ObjectStore* store_;
  const StoreLocation* location_;
  void (*log_warning_)(std::string_view);
  TimePoint next_warning_time_ = TimePoint::min();
  NamespaceEpoch epoch_{};
  WaitQueue epoch_waiters_;
  std::uint64_t next_pack_index_ = 0;
  /// A posted action can hold an OpenPack beyond the end of the authority.
  std::shared_ptr<std::set<std::uint64_t>> open_pack_indexes_ = std::make_shared<std::set<std::uint64_t>>();
  bool is_probing_ = false;
  TimePoint writable_end_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace fieldlock
