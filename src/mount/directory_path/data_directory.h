#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "common/net/descriptor.h"
#include "common/protocol/content_calls.h"
#include "fieldlock/client.h"
#include "mount/directory_path/directory_identity.h"

namespace fieldlock::mount {

/// How long a reading of the identity permits changes. It depends on no cluster's settings or health, and a
/// bind waits for longer.
inline constexpr Duration identity_lease_duration = 1s;

struct AttachOptions {
  std::filesystem::path directory;
  std::string authority_certificate;  ///< Identifies the cluster to a directory of format version 1.
  Duration timeout = 30s;
  /// Returns whether any file has contents. It runs only for an upgraded namespace and an empty `directory`.
  std::function<OrError<bool>()> find_contents;
};

/// An open data directory that belongs to the current epoch of a namespace. Thread-safe.
class DataDirectory {
 public:
  /// Initializes the directory of a namespace that has none, and refuses any other directory later. The
  /// servers then refuse each new connection of `cluster` if they hold another epoch, so this must precede
  /// the first call of its sessions.
  [[nodiscard]] static OrError<DataDirectory> attach(const Cluster& cluster, const AttachOptions& options);
  /// Changes nothing. Fails unless `path` is bound to the namespace and epoch of `description`, and has its
  /// fingerprint and token.
  [[nodiscard]] static OrError<DataDirectory> open(const std::filesystem::path& path,
                                                   const NamespaceDescription& description);
  /// Opens a directory that must keep `identity`, which has no epoch during a bind.
  [[nodiscard]] static OrError<DataDirectory> open_with_identity(const std::filesystem::path& path,
                                                                 const NamespaceDescription& description,
                                                                 const DirectoryIdentity& identity);

  [[nodiscard]] const NamespaceDescription& get_namespace() const { return namespace_; }
  [[nodiscard]] const DirectoryIdentity& get_identity() const { return identity_; }
  /// Precedes each change. Throws EIO unless the directory had its identity within identity_lease_duration.
  void require_identity() const;
  /// Calls require_identity.
  [[nodiscard]] int get_descriptor() const;
  /// Returns a path that leads to the descriptor. The original path may since lead elsewhere, or through this
  /// mount.
  [[nodiscard]] std::filesystem::path get_path() const;
  /// Creates the private directory `name` if it is absent, and returns its path. Throws std::system_error.
  std::filesystem::path create_subdirectory(const std::string& name) const;

  [[nodiscard]] bool is_detached() const { return state_->is_detached; }
  /// Makes every later use fail, and logs `reason` once.
  void detach(std::string_view reason) const;
  /// Reads the identity again, and detaches the directory if it has changed. Returns whether it is confirmed.
  bool verify_identity() const;
  /// Detaches the directory if the cluster's current `description` names another copy. Returns whether it
  /// names this one. It needs `attach`.
  bool verify_copy(const NamespaceDescription& description) const;
  /// Calls `send_request`, which sends a set_size, and repeats that with another fingerprint if a bind of
  /// this copy has caused its refusal. It needs `attach`. Throws EAGAIN if the kernel's request must end
  /// first, or if the shard keeps refusing a copy that the servers still record.
  [[nodiscard]] Status send_with_fingerprint(absl::FunctionRef<Status()> send_request) const;
  void detach_as_other_copy() const { detach("the cluster uses another copy of the data directory"); }

 private:
  struct State {
    std::atomic<bool> is_detached = false;
    std::atomic<TimePoint> lease_expiry = TimePoint::min();
    std::mutex mutex;
    /// Of the file in which the identity was last read. It saves a descriptor, which may be unavailable.
    std::optional<IdentityVersion> confirmed_version;

    std::optional<Cluster> cluster;  ///< Set by `attach`.
    /// The latest of this copy that the servers were seen to record. Only one thread changes it.
    std::atomic<DirectoryFingerprint> recorded_fingerprint;
    std::atomic<std::filesystem::file_time_type> recorded_mtime;  ///< Of the identity file at that time.
  };

  DataDirectory(Descriptor descriptor, const NamespaceDescription& description,
                const DirectoryIdentity& identity)
      : descriptor_(std::move(descriptor)), namespace_(description), identity_(identity) {}

  Descriptor descriptor_;
  NamespaceDescription namespace_;
  DirectoryIdentity identity_;
  std::unique_ptr<State> state_ = std::make_unique<State>();
};

}  // namespace fieldlock::mount
