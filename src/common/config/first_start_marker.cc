#include "common/config/first_start_marker.h"

#include <unistd.h>

#include "common/config/files.h"

namespace fieldlock {
namespace {

constexpr const char* marker_name = "first-start";

}  // namespace

bool has_first_start_marker(const std::filesystem::path& server_directory) {
  return is_present(server_directory / marker_name);
}

OrError<> write_first_start_marker(const std::filesystem::path& server_directory) {
  return replace_file(server_directory / marker_name, "", public_file_mode);
}

OrError<> delete_first_start_marker(const std::filesystem::path& server_directory) {
  if (!has_first_start_marker(server_directory)) return {};
  const std::filesystem::path path = server_directory / marker_name;
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_failure("delete", path);
  return sync_parent_directory(path);
}

}  // namespace fieldlock
