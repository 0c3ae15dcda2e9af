#include "cli/preload_library.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cstdlib>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/config/files.h"
#include "common/net/random_seed.h"

asm(".pushsection .rodata\n"
    "preload_library_start: .incbin \"" PRELOAD_LIBRARY_PATH
    "\"\n"
    "preload_library_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char preload_library_start[];
extern "C" [[gnu::visibility("hidden")]] const char preload_library_end[];

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

constexpr mode_t public_directory_mode = 0755;

std::string_view get_library_bytes() { return {preload_library_start, preload_library_end}; }

bool is_current_library(const fs::path& path) { return read_file(path) == get_library_bytes(); }

/// LD_PRELOAD has no escape for its separators and its variables.
bool is_preloadable_path(const fs::path& path) {
  return path.is_absolute() && path.native().find_first_of(" :$") == std::string::npos;
}

/// In the order of preference. Root's children may run as other users, who cannot read its home directory.
std::vector<fs::path> list_cache_directories() {
  std::vector<fs::path> directories;
  if (const char* cache = std::getenv("XDG_CACHE_HOME")) directories.push_back(fs::path{cache} / "fieldlock");
  if (::geteuid() == 0) directories.emplace_back("/var/cache/fieldlock");
  if (const char* home = std::getenv("HOME")) directories.push_back(fs::path{home} / ".cache/fieldlock");
  const std::string name = fmt::format("fieldlock-{}", ::geteuid());
  if (const char* temporary = std::getenv("TMPDIR")) directories.push_back(fs::path{temporary} / name);
  directories.push_back(fs::path{"/tmp"} / name);
  return directories;
}

/// Whoever can write to `directory` can run code in this user's programs.
OrError<> prepare_cache_directory(const fs::path& directory) {
  if (!is_preloadable_path(directory)) return make_failure("LD_PRELOAD cannot name {:?}", directory.string());
  for (const fs::path& path : {directory.parent_path(), directory})
    ::mkdir(path.c_str(), public_directory_mode);
  struct stat status{};
  struct statvfs file_system{};
  if (::lstat(directory.c_str(), &status) != 0 || ::statvfs(directory.c_str(), &file_system) != 0)
    return make_file_failure("create", directory);
  if (!S_ISDIR(status.st_mode) || status.st_uid != ::geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return make_failure("{} is not a directory that only uid {} can write", directory.string(), ::geteuid());
  if ((file_system.f_flag & ST_NOEXEC) != 0) return make_failure("{} is mounted noexec", directory.string());
  return {};
}

OrError<fs::path> provide_copy(const fs::path& directory) {
  if (const OrError<> result = prepare_cache_directory(directory); !result)
    return std::unexpected(result.error());
  fs::path path = directory / fmt::format("libfieldlock-aliases-{:016x}.so",
                                          std::hash<std::string_view>{}(get_library_bytes()));
  if (is_current_library(path)) return path;
  // Many processes may do this at once.
  const fs::path temporary_path = fmt::format("{}.{:x}", path.string(), read_random_seed());
  if (const OrError<> result = replace_file(temporary_path, get_library_bytes(), public_file_mode); !result)
    return std::unexpected(result.error());
  if (::rename(temporary_path.c_str(), path.c_str()) != 0) return make_file_failure("write", path);
  return path;
}

}  // namespace

OrError<fs::path> provide_preload_library() {
  std::error_code error;
  const fs::path prefix = fs::read_symlink("/proc/self/exe", error).parent_path().parent_path();
  fs::path installed_path = prefix / "lib/fieldlock/libfieldlock-aliases.so";
  // Packaging may have changed its bytes.
  if (is_preloadable_path(installed_path) && is_present(installed_path)) return installed_path;
  const absl::Cleanup restore_umask{[previous_umask = ::umask(0)] { ::umask(previous_umask); }};
  std::string reasons;
  for (const fs::path& directory : list_cache_directories()) {
    const OrError<fs::path> copy = provide_copy(directory);
    if (copy) return copy;
    reasons += "; " + copy.error();
  }
  return make_failure("cannot store the preload library: set XDG_CACHE_HOME to a writable directory{}",
                      reasons);
}

}  // namespace fieldlock::cli
