#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <mutex>
#include <string>

#include "contents/store/store_request.h"

namespace fieldlock {

/// Objects as the files below one directory. Its methods block, and are thread-safe. New files and
/// directories below its subdirectory `objects` get the permissions of that subdirectory, and for root also
/// its owner and group, so that servers and mounts can run as different users. The calling thread's umask
/// must be zero.
class ObjectDirectory {
 public:
  explicit ObjectDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] StoreResult<StoreReply> run_request(const StoreRequest& request);

 private:
  struct Root;

  [[nodiscard]] StoreResult<StoreReply> put_object(const Root& root, const PutRequest& request);
  /// Creates the directory `name` and its ancestors, durably.
  [[nodiscard]] StoreResult<> create_directories(const Root& root, const std::string& name);

  std::filesystem::path path_;
  std::mutex mutex_;
  absl::flat_hash_set<std::string> durable_directories_;
};

}  // namespace fieldlock
