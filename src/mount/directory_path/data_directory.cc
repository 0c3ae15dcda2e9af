#include "mount/directory_path/data_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "common/config/files.h"
#include "common/json/terminal_escape.h"
#include "common/net/random_seed.h"
#include "mount/directory_path/content_caller.h"
#include "mount/directory_path/directory_token.h"
#include "mount/fuse/errors.h"
#include "mount/fuse/request_wait.h"

namespace fieldlock::mount {
namespace {

namespace fs = std::filesystem;

constexpr Duration fence_retry_timeout = 5s;
constexpr Duration fence_retry_interval = 10ms;
constexpr Duration identity_read_timeout = 1s;

DirectoryIdentity get_expected_identity(const NamespaceIdentity& identity) {
  return {identity.data_directory, identity.namespace_id, identity.epoch};
}

OrError<bool> is_recorded_copy(const fs::path& path, const NamespaceDescription& description) {
  const OrError<DirectoryFingerprint> fingerprint = read_fingerprint(path);
  if (!fingerprint) return std::unexpected(fingerprint.error());
  if (!matches_fingerprint(description.fingerprint, *fingerprint)) return false;
  return has_token(path, description.token);
}

/// Returns the minimum if the file cannot be examined.
fs::file_time_type read_identity_mtime(const fs::path& path) {
  std::error_code error;
  return fs::last_write_time(get_identity_path(path), error);
}

/// A bind replaces the identity file, then the token, and last the servers' fingerprint. So they may record
/// any earlier one of `path`, but only if that file has changed since they recorded `previous_fingerprint`,
/// which precedes `description`. A second bind can reuse the inode number, so `previous_mtime` is compared
/// too.
OrError<bool> is_bound_copy(const fs::path& path, const NamespaceDescription& description,
                            DirectoryFingerprint previous_fingerprint, fs::file_time_type previous_mtime) {
  const OrError<DirectoryFingerprint> fingerprint = read_fingerprint(path);
  if (!fingerprint) return std::unexpected(fingerprint.error());
  const bool is_replaced =
      *fingerprint != previous_fingerprint || read_identity_mtime(path) != previous_mtime;
  if (!is_replaced && !matches_fingerprint(description.fingerprint, *fingerprint)) return false;
  return has_token(path, description.token);
}

/// Decides whether a directory without an identity may become that of a namespace that has recorded none.
OrError<> check_first_directory(const AttachOptions& options, const DirectoryInspection& inspection,
                                const NamespaceIdentity& identity) {
  const std::string path = options.directory.string();
  if (inspection.version_1_certificate || inspection.has_buckets) {
    if (identity.is_upgraded && identity.is_restored) {
      return make_failure(
          "the cluster was restored. If {0} is the data directory of its backup, and no other cluster uses "
          "it, run: fieldlock data-directory bind {0}",
          path);
    }
    if (!identity.is_upgraded || inspection.version_1_certificate != options.authority_certificate)
      return make_failure("the data directory {} belongs to another cluster or namespace", path);
  }
  if (!identity.is_upgraded || inspection.has_buckets) return {};
  const OrError<bool> has_contents = options.find_contents();
  if (!has_contents) {
    return make_failure("cannot check whether the upgraded cluster has contents outside {}: {}", path,
                        has_contents.error());
  }
  if (*has_contents)
    return make_failure("the data directory {} is empty or absent, but the cluster has contents", path);
  return {};
}

/// Returns the identity of the directory, which gets one if it may become that of `identity`.
OrError<DirectoryIdentity> initialize_directory(const AttachOptions& options,
                                                const NamespaceIdentity& identity) {
  const OrError<DirectoryInspection> inspection = inspect_directory(options.directory);
  if (!inspection) return std::unexpected(inspection.error());
  if (inspection->identity) return *inspection->identity;
  if (auto checked = check_first_directory(options, *inspection, identity); !checked)
    return std::unexpected(checked.error());
  return create_identity(options.directory,
                         {DataDirectoryId{read_random_seed() | 1U}, identity.namespace_id, identity.epoch});
}

}  // namespace

// The directory gets its identity first, and each side keeps the first that it receives. So of two first
// mounts, both succeed if they share a directory, and one if they do not.
OrError<DataDirectory> DataDirectory::attach(const Cluster& cluster, const AttachOptions& options) {
  const std::shared_ptr<Cluster::Runtime> runtime = Cluster::Runtime::get_shared(cluster);
  // Each call has a new connection, whose Hello has what the runtime knows by then.
  const auto call = [&](auto request) { return ContentCaller{cluster, options.timeout}.call(request); };
  Result<NamespaceDescription> description = call(IdentityRead{});
  if (description && description->identity.data_directory == DataDirectoryId{}) {
    if (runtime->get_principal().role == Role::single_user) {
      return make_failure(
          "the cluster has no data directory yet, and a single-user certificate cannot choose one. Mount {} "
          "once with an admin's or a compute node's certificate",
          options.directory.string());
    }
    const OrError<DirectoryIdentity> identity = initialize_directory(options, description->identity);
    if (!identity) return std::unexpected(identity.error());
    auto bound = call(DirectoryBinding{identity->epoch, identity->data_directory});
    // The cluster was restored, which `open` explains.
    if (!has_status(bound, Status::not_permitted)) description = std::move(bound);
  }
  if (description && description->identity.data_directory == hidden_data_directory) {
    const OrError<DirectoryInspection> inspection = inspect_directory(options.directory);
    if (!inspection) return std::unexpected(inspection.error());
    runtime->set_data_directory(inspection->identity.value_or(DirectoryIdentity{}).data_directory);
    description = call(IdentityRead{});
  }
  if (!description)
    return make_failure("cannot read the identity of the namespace: {}", description.error().message);
  OrError<DataDirectory> directory = open(options.directory, *description);
  if (!directory) return directory;
  const fs::file_time_type mtime = read_identity_mtime(options.directory);
  const OrError<DirectoryFingerprint> fingerprint = read_fingerprint(options.directory);
  if (!fingerprint) return std::unexpected(fingerprint.error());
  if (description->fingerprint == DirectoryFingerprint{}) {
    description = call(
        DirectoryBinding{description->identity.epoch, description->identity.data_directory, *fingerprint});
    if (!description)
      return make_failure("cannot record the data directory's fingerprint: {}", description.error().message);
    directory = open(options.directory, *description);
  }
  // Of two mounts that start on a directory and on its clone, only one replaces the token. A full or frozen
  // file system must still be mountable, so a failure is ignored.
  if (directory && runtime->get_principal().role != Role::single_user) {
    ContentCaller caller{cluster, options.timeout};
    description->token =
        replace_token(options.directory, description->token, caller).value_or(description->token);
    directory = open(options.directory, *description);
  }
  if (!directory) return directory;
  if (const OrError<> result = exclude_version_1_mounts(options.directory); !result)
    return std::unexpected(result.error());
  runtime->require_epoch(description->identity.epoch);
  runtime->set_fingerprint(*fingerprint);
  directory->state_->cluster = cluster;
  directory->state_->recorded_fingerprint = *fingerprint;
  directory->state_->recorded_mtime = mtime;
  return directory;
}

OrError<DataDirectory> DataDirectory::open(const fs::path& path, const NamespaceDescription& description) {
  const OrError<DirectoryInspection> inspection = inspect_directory(path);
  if (!inspection) return std::unexpected(inspection.error());
  const DirectoryIdentity expected = get_expected_identity(description.identity);
  if (!inspection->identity) {
    return make_failure("{} is not the cluster's data directory: it {}", path.string(),
                        is_present(path) ? "has no identity.toml" : "does not exist");
  }
  const DirectoryIdentity& actual = *inspection->identity;
  if (actual.namespace_id == expected.namespace_id && actual.epoch != expected.epoch) {
    return make_failure(
        "the data directory {0} is bound to another epoch of the namespace. If this cluster was restored to "
        "replace the one that uses it, run: fieldlock data-directory bind {0}",
        path.string());
  }
  if (expected.data_directory == hidden_data_directory)
    return make_failure("the data directory {} belongs to another cluster or namespace", path.string());
  if (actual != expected) {
    return make_failure(
        "the data directory {} belongs to another cluster or namespace: it is {:016x} of namespace {:016x}, "
        "and the servers expect {:016x} of {:016x}",
        path.string(), std::to_underlying(actual.data_directory), std::to_underlying(actual.namespace_id),
        std::to_underlying(expected.data_directory), std::to_underlying(expected.namespace_id));
  }
  const OrError<bool> is_recorded = is_recorded_copy(path, description);
  if (!is_recorded) return std::unexpected(is_recorded.error());
  if (!*is_recorded) {
    return make_failure(
        "the cluster uses another copy of the data directory than {0}. To use this one instead, unmount all "
        "mounts and run: fieldlock data-directory bind {0}",
        path.string());
  }
  return open_with_identity(path, description, expected);
}

OrError<DataDirectory> DataDirectory::open_with_identity(const fs::path& path,
                                                         const NamespaceDescription& description,
                                                         const DirectoryIdentity& identity) {
  Descriptor descriptor{::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!descriptor.is_open()) return make_file_failure("open", path);
  DataDirectory directory{std::move(descriptor), description, identity};
  if (!directory.verify_identity())
    return make_failure("the identity of the data directory {} has changed, or cannot be read",
                        path.string());
  return directory;
}

void DataDirectory::require_identity() const {
  // The process may have been paused during a verification.
  while (is_detached() || BootClock::now() >= state_->lease_expiry.load()) {
    if (!verify_identity()) throw_errno(EIO);
  }
}

int DataDirectory::get_descriptor() const {
  require_identity();
  return descriptor_.get();
}

fs::path DataDirectory::get_path() const { return fmt::format("/proc/self/fd/{}", descriptor_.get()); }

fs::path DataDirectory::create_subdirectory(const std::string& name) const {
  // Permissions are checked in the mount, so other users must not reach the contents directly.
  if (::mkdirat(get_descriptor(), name.c_str(), S_IRWXU) != 0 && errno != EEXIST) throw_errno(errno);
  return get_path() / name;
}

void DataDirectory::detach(std::string_view reason) const {
  if (state_->is_detached.exchange(true)) return;
  print_diagnostic(
      "fieldlock",
      fmt::format("{}, so this process no longer uses its contents; unmount it if it is a mount", reason));
}

bool DataDirectory::verify_copy(const NamespaceDescription& description) const {
  const OrError<bool> is_bound =
      is_bound_copy(get_path(), description, state_->recorded_fingerprint, state_->recorded_mtime);
  if (is_bound && !*is_bound) detach_as_other_copy();
  if (!is_bound.value_or(false)) return false;
  const fs::file_time_type mtime = read_identity_mtime(get_path());
  if (const OrError<DirectoryFingerprint> fingerprint = read_fingerprint(get_path());
      fingerprint && matches_fingerprint(description.fingerprint, *fingerprint)) {
    state_->recorded_fingerprint = *fingerprint;
    state_->recorded_mtime = mtime;
    Cluster::Runtime::get_shared(*state_->cluster)->set_fingerprint(*fingerprint);
  }
  return true;
}

// Threads share the runtime's fingerprint without a mutex, because a request can wait for another mount's. So
// a refusal does not show which one was sent, and only the servers' description ends the retries.
Status DataDirectory::send_with_fingerprint(absl::FunctionRef<Status()> send_request) const {
  Status status = send_request();
  if (status != wrong_copy_status) return status;
  const auto try_fingerprint = [&](DirectoryFingerprint fingerprint) {
    if (is_detached()) return true;
    Cluster::Runtime::get_shared(*state_->cluster)->set_fingerprint(fingerprint);
    status = send_request();
    return status != wrong_copy_status;
  };
  const TimePoint deadline = BootClock::now() + fence_retry_timeout;
  const bool is_decided = poll_until_deadline([&](Duration /*max_duration*/) {
    const DirectoryFingerprint previous = state_->recorded_fingerprint;
    const fs::file_time_type previous_mtime = state_->recorded_mtime;
    const DirectoryFingerprint current = read_fingerprint(get_path()).value_or(previous);
    if (try_fingerprint(current) || (previous != current && try_fingerprint(previous))) return true;
    if (const auto description =
            ContentCaller{*state_->cluster, identity_read_timeout}.call(IdentityRead{})) {
      const OrError<bool> is_bound = is_bound_copy(get_path(), *description, previous, previous_mtime);
      if (is_bound && (!*is_bound || try_fingerprint(description->fingerprint))) return true;
    }
    if (BootClock::now() >= deadline) throw_errno(EAGAIN);
    std::this_thread::sleep_for(fence_retry_interval);
    return false;
  });
  if (!is_decided) throw_errno(EAGAIN);
  return status;
}

bool DataDirectory::verify_identity() const {
  if (is_detached()) return false;
  const std::scoped_lock lock{state_->mutex};
  const TimePoint start_time = BootClock::now();
  const std::optional<IdentityVersion> version = find_identity_version(descriptor_.get());
  if (!version) return false;
  if (version != state_->confirmed_version) {
    const OrError<DirectoryIdentity> identity = read_identity(get_path());
    if (identity && *identity != identity_) detach("the data directory was bound to a restored cluster");
    if (identity != identity_) return false;
    state_->confirmed_version = version;
  }
  state_->lease_expiry = start_time + identity_lease_duration;
  return !is_detached();
}

}  // namespace fieldlock::mount
