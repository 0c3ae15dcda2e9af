#include "cli/backup_rotation.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fnmatch.h>
#include <sys/file.h>

#include <fstream>

#include "cli/backup_output.h"
#include "cli/maintenance/backup.h"
#include "cli/maintenance/store_administration.h"
#include "common/config/files.h"
#include "common/json/terminal_escape.h"
#include "common/net/descriptor.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

constexpr auto rotated_pattern = "fieldlock-????????T??????.???Z.backup";

std::string make_rotated_name() {
  const std::int64_t time_ms = read_wall_time_ns() / 1'000'000;
  return fmt::format("fieldlock-{:%Y%m%dT%H%M%S}.{:03}Z.backup", fmt::gmtime(time_ms / 1000), time_ms % 1000);
}

/// Returns the names in `directory` that match `pattern`, in descending order.
std::vector<fs::path> list_matching_files(const fs::path& directory, const std::string& pattern) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
    if (::fnmatch(pattern.c_str(), entry.path().filename().c_str(), 0) == 0) paths.push_back(entry.path());
  }
  std::ranges::sort(paths, std::greater{});
  return paths;
}

/// Returns the files that are older than the newest `kept_count`, of which `new_path` is one whatever its
/// name.
std::vector<fs::path> list_expired_files(const fs::path& directory, const fs::path& new_path,
                                         std::size_t kept_count) {
  std::vector<fs::path> paths = list_matching_files(directory, rotated_pattern);
  std::erase(paths, new_path);
  paths.erase(paths.begin(),
              paths.begin() +
                  std::min<std::ptrdiff_t>(std::ssize(paths), static_cast<std::ptrdiff_t>(kept_count) - 1));
  std::ranges::copy(list_matching_files(directory, rotated_pattern + std::string{".*.partial"}),
                    std::back_inserter(paths));
  return paths;
}

/// The file stays if the release fails, so that the next rotation repeats it.
Task<OrError<>> discard_backup(MaintenanceSession& session, fs::path path, bool has_store) {
  // A backup that was killed before its cut has an empty file, and `cluster status` warns of its pin.
  if (std::error_code error; has_store && fs::file_size(path, error) != 0) {
    std::ifstream input{path, std::ios::binary};
    const OrError<BackupHeader> header = BackupReader::peek_header(input);
    if (!header) co_return std::unexpected(header.error());
    const BackupId id{header->backup_id};
    const OrError<std::vector<BackupListing>> listings = co_await list_owned_backups(session);
    if (!listings) co_return std::unexpected(listings.error());
    if (std::ranges::any_of(*listings,
                            [&](const BackupListing& listing) { return listing.backup.id == id; })) {
      if (const auto released = co_await release_owned_backup(session, id); !released)
        co_return std::unexpected(released.error());
    }
  }
  if (::unlink(path.c_str()) != 0) co_return make_file_failure("remove", path);
  co_return {};
}

}  // namespace

int rotate_backups(const fs::path& directory, std::uint32_t kept_count, const JobArguments& arguments,
                   const Invocation& invocation) {
  const Descriptor lock{::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!lock.is_open()) throw CommandError{make_file_failure("open", directory).error()};
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0)
    throw CommandError{fmt::format("cannot lock {:?}, which another rotation may use: {}", directory.string(),
                                   describe_errno())};
  const fs::path path = directory / make_rotated_name();
  BackupReport report;
  create_backup_file(path, [&](std::ostream& output) {
    report = run_job("backup", arguments, invocation,
                     [&](MaintenanceSession& session) { return back_up_cluster(session, output); });
  });
  if (!invocation.is_json) fmt::print("Wrote {}\n", escape_for_terminal(path.native()));
  std::vector<std::string> removed_paths;
  int exit_code = EXIT_SUCCESS;
  for (const fs::path& expired : list_expired_files(directory, path, kept_count)) {
    try {
      run_job("", {.is_quiet = true}, invocation, [&](MaintenanceSession& session) {
        return discard_backup(session, expired, report.has_pinned_contents);
      });
      removed_paths.push_back(expired);
      if (!invocation.is_json) fmt::print("Released and removed {}\n", escape_for_terminal(expired.native()));
    } catch (const CommandError& error) {
      print_diagnostic("fieldlock", fmt::format("{:?} is kept: {}", expired.string(), error.what()));
      exit_code = EXIT_FAILURE;
    }
  }
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      writer.write("id", format_id(report.summary.header.backup_id));
      writer.write("path", path.native());
      writer.write("removed_paths", removed_paths);
    });
  }
  return exit_code;
}

}  // namespace fieldlock::cli
