#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <mutex>
#include <unordered_map>

namespace fieldlock::mount {

/// Owns the objects behind the kernel's file handles, which it never releases if the mount ends first.
/// Thread-safe.
template <class Handle>
class HandleTable {
 public:
  [[nodiscard]] std::uint64_t add_handle(std::unique_ptr<Handle> handle) {
    const std::scoped_lock lock{mutex_};
    handles_.emplace(next_id_, std::move(handle));
    return next_id_++;
  }

  /// The kernel releases a handle only after its other requests have ended.
  [[nodiscard]] Handle& get_handle(std::uint64_t id) {
    const std::scoped_lock lock{mutex_};
    return *handles_.at(id);
  }

  /// The handle's destructor runs outside the table's lock.
  std::unique_ptr<Handle> take_handle(std::uint64_t id) {
    const std::scoped_lock lock{mutex_};
    return std::move(handles_.extract(id).mapped());
  }

  [[nodiscard]] std::size_t get_handle_count() {
    const std::scoped_lock lock{mutex_};
    return handles_.size();
  }

  /// Calls `visit(id, Handle&)` for each handle, under the table's lock.
  void visit_handles(auto visit) {
    const std::scoped_lock lock{mutex_};
    for (const auto& [id, handle] : handles_) visit(id, *handle);
  }

  /// Adds a handle that another process has given to the kernel. Later ids are higher.
  void restore_handle(std::uint64_t id, std::unique_ptr<Handle> handle) {
    const std::scoped_lock lock{mutex_};
    handles_.emplace(id, std::move(handle));
    next_id_ = std::max(next_id_, id + 1);
  }

  void clear_handles() {
    decltype(handles_) handles;
    const std::scoped_lock lock{mutex_};
    handles.swap(handles_);
  }

 private:
  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::unique_ptr<Handle>> handles_;
  std::uint64_t next_id_ = 1;
};

}  // namespace fieldlock::mount
