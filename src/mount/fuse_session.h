#pragma once

#include <memory>
#include <string>

#include "mount/mount.h"
#include "mount/operations/file_system.h"

namespace fieldlock::mount {

/// The libfuse session of a FileSystem that has its contents: all handlers, and the kernel's connection.
class FuseSession {
 public:
  explicit FuseSession(FileSystem& file_system) : file_system_(file_system) {}
  FuseSession(const FuseSession&) = delete;
  FuseSession& operator=(const FuseSession&) = delete;
  /// Unmounts, if this process is responsible for that.
  ~FuseSession();

  // Exactly one of these two precedes the other methods. Each sets the reply to FUSE_INIT.
  [[nodiscard]] OrError<> mount_connection(const MountOptions& options);
  /// It neither reads nor writes `device`.
  [[nodiscard]] OrError<> adopt_connection(Descriptor device, const std::string& init_request);
  /// Follows adopt_connection, once the previous process has given the mount up.
  void take_responsibility() { should_unmount_adopted_ = true; }

  [[nodiscard]] int get_device() const { return fuse_session_fd(session_.get()); }
  [[nodiscard]] const std::string& get_init_request() const { return init_request_; }
  [[nodiscard]] const std::string& get_init_reply() const { return init_reply_; }
  /// They may be extended before serve_requests.
  [[nodiscard]] SessionHooks& get_hooks() { return hooks_; }

  [[nodiscard]] OrError<> serve_requests();

 private:
  [[nodiscard]] OrError<> create_session(std::string mount_options);
  [[nodiscard]] OrError<> negotiate_connection(std::string init_request);

  FileSystem& file_system_;
  SessionHooks hooks_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  std::string init_request_;
  std::string init_reply_;
  bool should_unmount_adopted_ = false;
};

}  // namespace fieldlock::mount
