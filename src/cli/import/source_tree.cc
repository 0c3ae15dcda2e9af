#include "cli/import/source_tree.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <functional>

#include "common/net/or_error.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

// 64-bit nanoseconds cover the years 1678 to 2262.
constexpr std::int64_t ns_per_second = 1'000'000'000;
constexpr std::int64_t max_seconds = (INT64_MAX / ns_per_second) - 1;

/// Returns the bytes that `read(buffer, capacity)` gives, as getxattr and listxattr do.
Result<std::string> read_xattr_bytes(auto read) {
  std::array<char, max_xattr_value_bytes> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const ssize_t size = read(buffer.data(), buffer.size());
  if (size < 0 && errno != ENOTSUP) return make_source_error(errno);
  return std::string(buffer.data(), std::max<ssize_t>(size, 0));
}

}  // namespace

std::unexpected<Error> make_system_error(std::string_view action, int error_number) {
  const Status status = parse_status_name(strerrorname_np(error_number)).value_or(Status::invalid_argument);
  return std::unexpected(
      Error{.status = status, .message = fmt::format("cannot {}: {}", action, describe_errno(error_number))});
}

std::unexpected<Error> make_source_error(int error_number) {
  return make_system_error("read the source", error_number);
}

std::unexpected<Error> make_changed_source_error() {
  return std::unexpected(
      Error{.status = Status::busy, .message = "the source changed during the import, so it was not copied"});
}

bool is_unchanged(const Descriptor& file, const struct stat& expected) {
  const auto get_version = [](const struct stat& status) {
    return std::tie(status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
                    status.st_mtim.tv_nsec);
  };
  struct stat actual{};
  return ::fstat(file.get(), &actual) == 0 && get_version(actual) == get_version(expected);
}

Result<SourceInode> SourceInode::open(int parent, const std::string& name) {
  constexpr int flags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
  // With O_PATH, only O_DIRECTORY triggers an automount.
  int number = ::openat(parent, name.c_str(), flags | O_DIRECTORY);
  if (number < 0 && errno == ENOTDIR) number = ::openat(parent, name.c_str(), flags);
  SourceInode inode;
  inode.descriptor_ = Descriptor{number};
  if (number < 0 || ::fstat(number, &inode.status_) != 0) return make_source_error(errno);
  return inode;
}

std::string SourceInode::get_descriptor_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get());
}

std::uint64_t SourceInode::get_tag() const {
  const std::string text = S_ISDIR(status_.st_mode)
                               ? std::to_string(status_.st_ino)
                               : fmt::format("{} {} {}.{}", status_.st_ino, status_.st_size,
                                             status_.st_mtim.tv_sec, status_.st_mtim.tv_nsec);
  return XXH3_64bits(text.data(), text.size()) | 1U;
}

SourceIdentity SourceInode::read_identity() const {
  // Some file systems have only birth times, and others only handles, which hold a generation number.
  struct statx status{};
  ::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_BTIME, &status);
  std::string identity = fmt::format("{} {} {}.{} ", status_.st_dev, status_.st_ino, status.stx_btime.tv_sec,
                                     status.stx_btime.tv_nsec);
  const std::string with_ctime =
      fmt::format("{}{}.{}", identity, status_.st_ctim.tv_sec, status_.st_ctim.tv_nsec);
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (::name_to_handle_at(descriptor_.get(), "", handle, &mount_id, AT_EMPTY_PATH) == 0)
    identity.append(buffer.data(), sizeof(file_handle) + handle->handle_bytes);
  return {identity, with_ctime};
}

Result<std::vector<Xattr>> SourceInode::read_xattrs() const {
  const std::string path = get_descriptor_path();
  const auto names = read_xattr_bytes(std::bind_front(listxattr, path.c_str()));
  if (!names) return std::unexpected(names.error());
  std::vector<Xattr> xattrs;
  for (std::size_t offset = 0; offset < names->size(); offset += xattrs.back().name.size() + 1) {
    const char* name = &(*names)[offset];
    auto value = read_xattr_bytes(std::bind_front(getxattr, path.c_str(), name));
    if (!value) return std::unexpected(value.error());
    xattrs.push_back({name, std::move(*value)});
  }
  return xattrs;
}

Result<std::vector<std::string>> SourceInode::read_names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry{get_descriptor_path(), error}; !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_source_error(error.value());
  return names;
}

Result<std::string> SourceInode::read_link_target() const {
  std::string target(PATH_MAX, '\0');
  const ssize_t size = ::readlinkat(descriptor_.get(), "", target.data(), target.size());
  if (size < 0) return make_source_error(errno);
  target.resize(size);
  return target;
}

bool is_time_representable(const timespec& time) {
  return time.tv_sec >= -max_seconds && time.tv_sec <= max_seconds;
}

TimeUpdate convert_time(const timespec& time) {
  return {TimeUpdate::Kind::value,
          (std::clamp<std::int64_t>(time.tv_sec, -max_seconds, max_seconds) * ns_per_second) + time.tv_nsec};
}

}  // namespace fieldlock::cli
