#include "cli/backup_output.h"

#include <fstream>

#include "cli/invocation.h"
#include "common/config/files.h"
#include "common/net/random_seed.h"

namespace fieldlock::cli {

void create_backup_file(const std::filesystem::path& path, const std::function<void(std::ostream&)>& write) {
  if (std::filesystem::exists(std::filesystem::symlink_status(path)))
    throw CommandError{fmt::format("{:?} exists; a backup replaces no file", path.string())};
  const std::string partial_path =
      fmt::format("{}.{:08x}.partial", path.string(), static_cast<std::uint32_t>(read_random_seed()));
  // A backup reveals every name and xattr. A default ACL overrides the umask, but not the mode of open.
  get_value_or_throw(create_private_file(partial_path));
  try {
    std::ofstream output{partial_path, std::ios::binary};
    if (!output) throw CommandError{fmt::format("cannot open {:?}: {}", partial_path, describe_errno())};
    write(output);
  } catch (const CommandError&) {
    std::error_code ignored_error;
    std::filesystem::remove(partial_path, ignored_error);
    throw;
  }
  if (const OrError<> published = publish_file(partial_path, path); !published)
    throw CommandError{fmt::format("{}; the complete backup is {:?}", published.error(), partial_path)};
}

}  // namespace fieldlock::cli
