#include "cli/import/source_tree.h"

#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>

#include "common/net/or_error.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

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

Result<std::vector<Xattr>> read_xattrs(const fs::path& path) {
  const auto names = read_xattr_bytes(std::bind_front(llistxattr, path.c_str()));
  if (!names) return std::unexpected(names.error());
  std::vector<Xattr> xattrs;
  for (std::size_t offset = 0; offset < names->size(); offset += xattrs.back().name.size() + 1) {
    const char* name = &(*names)[offset];
    auto value = read_xattr_bytes(std::bind_front(lgetxattr, path.c_str(), name));
    if (!value) return std::unexpected(value.error());
    xattrs.push_back({name, std::move(*value)});
  }
  return xattrs;
}

Result<std::vector<std::string>> read_names(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry{directory, error}; !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_source_error(error.value());
  return names;
}

TimeUpdate convert_time(const timespec& time) {
  // 64-bit nanoseconds cover the years 1678 to 2262.
  constexpr std::int64_t ns_per_second = 1'000'000'000;
  constexpr std::int64_t max_seconds = (INT64_MAX / ns_per_second) - 1;
  return {TimeUpdate::Kind::value,
          (std::clamp<std::int64_t>(time.tv_sec, -max_seconds, max_seconds) * ns_per_second) + time.tv_nsec};
}

}  // namespace fieldlock::cli
