#include "mount/fuse_session.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <thread>
#include <utility>

#include "common/json/terminal_escape.h"
#include "fieldlock/file_locks.h"
#include "mount/fuse/device.h"
#include "mount/fuse/mount_table.h"
#include "mount/operations/lock_operations.h"
#include "mount/store_path/node_reporter.h"
#include "mount/store_path/store_path.h"

namespace fieldlock::mount {
namespace {

/// That of Linux 7.2, the latest that was seen to drop the dentry of a denied lookup.
constexpr unsigned denied_dentry_version = 45;

/// negotiate_features runs on the thread of make_init_reply.
thread_local std::uint64_t added_init_flags = 0;

void negotiate_features(void* data, fuse_conn_info* connection) {
  auto& file_system = *static_cast<FileSystem*>(data);
  // With the first off, O_TRUNC arrives as a setattr request. The second would add a getattr to each read,
  // which close-to-open consistency does not need.
  connection->want &= ~(FUSE_CAP_ATOMIC_O_TRUNC | FUSE_CAP_AUTO_INVAL_DATA);
  // The parts of one append would be in flight at once, and their caller could leave its system call.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  file_system.drops_denied_dentries = connection->proto_minor <= denied_dentry_version;
  // libfuse 3.14 never sends these two flags. Without the first, the kernel looks up one new name at a time
  // in each directory. Without the second, it clears setuid by writing back a whole mode.
  if ((connection->want & FUSE_CAP_PARALLEL_DIROPS) != 0) added_init_flags |= FUSE_PARALLEL_DIROPS;
  // The cluster applies the umask, which a default ACL overrides.
  connection->want |= FUSE_CAP_DONT_MASK;
  // The flag also turns on the kernel's permission checks. Without it, the kernel still passes ACLs on as
  // xattrs.
  if (file_system.has_kernel_checks) connection->want |= FUSE_CAP_POSIX_ACL;
  added_init_flags |= FUSE_HANDLE_KILLPRIV;
  file_system.contents->negotiate_features(*connection);
}

/// Returns whether a request checks no permission, or may come from a thread of the kernel.
bool needs_no_caller(std::uint32_t opcode) {
  switch (opcode) {
    case FUSE_BATCH_FORGET:
    case FUSE_DESTROY:
    case FUSE_FLUSH:
    case FUSE_FORGET:
    case FUSE_FSYNC:
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
    case FUSE_READ:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_STATFS:
      return true;
    default:
      return false;
  }
}

/// A caller outside the mount's PID namespace has the thread id 0, so its groups and signals are unknown.
int check_caller(const fuse_in_header& header, std::span<const char> arguments) {
  if (header.pid != 0 || needs_no_caller(header.opcode)) return 0;
  if (header.opcode == FUSE_WRITE && is_writeback(arguments)) return 0;
  static std::atomic<bool> has_reported = false;
  if (!has_reported.exchange(true)) {
    print_diagnostic(
        "fieldlock",
        fmt::format("refused a caller with uid {} outside the mount's PID namespace: run the mount "
                    "in the host's PID namespace, and give containers a bind mount",
                    header.uid));
  }
  return EACCES;
}

}  // namespace

FuseSession::~FuseSession() {
  if (should_unmount_adopted_) unmount_connection(get_device(), file_system_.locator.get_mount_point());
  if (session_) fuse_session_unmount(session_.get());
}

OrError<> FuseSession::create_session(std::string mount_options) {
  hooks_ = {.check_request =
                [this](const fuse_in_header& header, std::span<const char> arguments) {
                  file_system_.rename_sources.record_request(static_cast<pid_t>(header.pid), header.opcode);
                  return check_caller(header, arguments);
                },
            .start_stop = [this] { limit_all_deadlines(BootClock::now() + file_system_.call_timeout); },
            .cancel_waits = [this] { FileLocks{file_system_.lock_client}.cancel_all_waits(); }};
  fuse_lowlevel_ops operations{.init = negotiate_features};
  add_lookup_operations(operations);
  add_xattr_operations(operations);
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_lock_operations(operations);
  file_system_.contents->add_operations(operations, hooks_);

  std::string program_name = "fieldlock";
  mount_options.insert(0, "-osubtype=fieldlock");
  std::array argument_values{program_name.data(), mount_options.data()};
  fuse_args arguments{.argc = argument_values.size(), .argv = argument_values.data()};
  session_.reset(fuse_session_new(&arguments, &operations, sizeof operations, &file_system_));
  fuse_opt_free_args(&arguments);
  if (!session_) return make_failure("cannot create a FUSE session");
  return {};
}

OrError<> FuseSession::negotiate_connection(std::string init_request) {
  file_system_.contents->set_device(get_device());
  init_request_ = std::move(init_request);
  OrError<std::string> reply =
      make_init_reply(session_.get(), init_request_, [] { return added_init_flags; });
  if (!reply) return std::unexpected(reply.error());
  init_reply_ = std::move(*reply);
  return {};
}

OrError<> FuseSession::mount_connection(const MountOptions& options) {
  std::string mount_options =
      ",nosuid,nodev,noatime,fsname=" + absl::StrReplaceAll(options.source, {{"\\", "\\\\"}, {",", "\\,"}});
  if (::geteuid() == 0) mount_options += ",allow_other";
  if (file_system_.has_kernel_checks) mount_options += ",default_permissions";
  if (options.is_read_only) mount_options += ",ro";
  if (options.is_noexec) mount_options += ",noexec";
  if (OrError<> result = create_session(std::move(mount_options)); !result) return result;
  if (fuse_session_mount(session_.get(), file_system_.locator.get_mount_point().c_str()) != 0)
    return make_failure("cannot mount on {}", options.mount_point.string());
  file_system_.locator.record_device();
  OrError<std::string> request = read_init_request(get_device());
  if (!request) return std::unexpected(request.error());
  if (OrError<> result = negotiate_connection(std::move(*request)); !result) return result;
  if (::write(get_device(), init_reply_.data(), init_reply_.size()) < 0)
    return make_failure("cannot answer FUSE_INIT: {}", describe_errno());
  return {};
}

// libfuse serves no request before it has seen FUSE_INIT. It never unmounts a descriptor that it was given.
OrError<> FuseSession::adopt_connection(Descriptor device, const std::string& init_request) {
  if (OrError<> result = create_session({}); !result) return result;
  const int owned_device = ::dup(device.get());
  if (::fcntl(owned_device, F_SETFD, FD_CLOEXEC) != 0 ||
      fuse_session_mount(session_.get(), fmt::format("/dev/fd/{}", owned_device).c_str()) != 0)
    return make_failure("cannot use its connection: {}", describe_errno());
  return negotiate_connection(init_request);
}

OrError<> FuseSession::serve_requests() {
  const std::jthread watcher{[this](const std::stop_token& stop_token) {
    file_system_.dentry_updater.watch_working_directories(stop_token);
  }};
  const std::jthread reporter{
      [this](const std::stop_token& stop_token) { report_kernel_files(file_system_, stop_token); }};
  return file_system_.loop.serve_session(session_.get(), std::move(hooks_));
}

}  // namespace fieldlock::mount
