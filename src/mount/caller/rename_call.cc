#include "mount/caller/rename_call.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace fieldlock::mount {
namespace {

/// Returns the components of `path` for which the kernel sends a lookup.
std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> names;
  for (const auto component : std::views::split(path, '/')) {
    const std::string_view name{component};
    if (!name.empty() && name != "." && name != "..") names.push_back(name);
  }
  return names;
}

}  // namespace

bool RenameCall::is_target_lookup(std::string_view source_name, std::string_view target_name,
                                  FileType type) const {
  const bool is_traversable = type == FileType::directory || type == FileType::symlink;
  const auto is_unambiguous = [&](std::string_view path, std::string_view last_name) {
    std::vector<std::string_view> names = split_path(path);
    if (names.empty() || names.back() != last_name) return false;
    names.pop_back();
    // Without a directory in `path`, equal names may be the previous call's last lookup and this call's
    // source.
    if (names.empty()) return source_name != target_name;
    return !is_traversable || std::ranges::count(names, target_name) == 0;
  };
  return is_unambiguous(source_path, source_name) && is_unambiguous(target_path, target_name);
}

}  // namespace fieldlock::mount
