#include "cli/migration/directory_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <utility>

#include "common/config/config_reader.h"
#include "common/config/files.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t format_version = 2;
constexpr std::uint32_t frozen_format_version = 3;
constexpr auto identity_name = "identity.toml";
constexpr auto version_1_identity_name = "cluster-identity";
constexpr std::string_view version_1_exclusion = "This directory needs Fieldlock 0.2 or later.\n";

/// Hashes the inode numbers of `directory` and of its identity file, and adds that file's birth time. A copy
/// has others. Most NFS clients cannot read the birth time.
OrError<DirectoryFingerprint> read_fingerprint(const fs::path& directory) {
  const fs::path path = directory / identity_name;
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_INO | STATX_BTIME, &status) != 0)
    return make_file_failure("examine", path);
  // A copy by hard links shares the file's inode, but not the directory's.
  struct statx directory_status{};
  if (::statx(AT_FDCWD, directory.c_str(), AT_STATX_FORCE_SYNC, STATX_INO, &directory_status) != 0)
    return make_file_failure("examine", directory);
  const std::array inode_numbers{status.stx_ino, directory_status.stx_ino};
  const std::uint64_t inode_hash = XXH3_64bits(inode_numbers.data(), sizeof inode_numbers) | 1U;
  const auto birth_time_s =
      static_cast<std::uint32_t>((status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime.tv_sec : 0);
  return DirectoryFingerprint{(inode_hash << 32U) | birth_time_s};
}

}  // namespace

OrError<DirectoryInspection> inspect_directory(const fs::path& directory) {
  DirectoryInspection inspection;
  std::error_code error;
  for (fs::directory_iterator entry{directory, error};
       !error && entry != end(entry) && !inspection.has_buckets; entry.increment(error)) {
    inspection.has_buckets =
        entry->path().filename().string().find_first_not_of("0123456789") == std::string::npos;
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_failure("cannot read {}: {}", directory.string(), error.message());
  if (const OrError<std::string> text = read_file(directory / version_1_identity_name);
      text && *text != version_1_exclusion) {
    inspection.version_1_certificate = *text;
  }
  if (!is_present(directory / identity_name)) return inspection;
  ConfigReader reader{directory / identity_name};
  const std::uint32_t version = reader.read_integer("format_version", format_version, UINT32_MAX);
  if (version > frozen_format_version) {
    return make_failure("the data directory {} has format version {}, and this build reads up to {}",
                        directory.string(), version, frozen_format_version);
  }
  inspection.is_frozen = version == frozen_format_version;
  inspection.version_1_certificate.reset();
  inspection.identity = {DataDirectoryId{reader.read_hexadecimal("data_directory")},
                         NamespaceId{reader.read_hexadecimal("namespace")},
                         NamespaceEpoch{reader.read_hexadecimal("epoch")}};
  if (auto finished = reader.finish_reading(); !finished) return std::unexpected(finished.error());
  return inspection;
}

OrError<bool> is_recorded_copy(const fs::path& directory, DirectoryFingerprint fingerprint,
                               const DirectoryToken& token) {
  const OrError<DirectoryFingerprint> actual = read_fingerprint(directory);
  if (!actual) return std::unexpected(actual.error());
  // A block-level clone has the same fingerprint, but lacks the later tokens.
  return matches_fingerprint(fingerprint, *actual) &&
         (token == DirectoryToken{} ||
          is_present(directory / fmt::format("tokens/{}-{:016x}", token.sequence, token.nonce)));
}

OrError<> freeze_identity(const fs::path& directory, const DirectoryIdentity& identity) {
  const std::string text = fmt::format(
      "format_version = {}\ndata_directory = \"{:016x}\"\nnamespace = \"{:016x}\"\nepoch = \"{:016x}\"\n",
      frozen_format_version, std::to_underlying(identity.data_directory),
      std::to_underlying(identity.namespace_id), std::to_underlying(identity.epoch));
  OrError<> result = create_directory_tree(directory);
  if (result) result = replace_file(directory / identity_name, text, public_file_mode);
  // The mounts of release 0.1 read only this file, and delete the contents of every inode that they do not
  // know.
  if (result)
    result = replace_file(directory / version_1_identity_name, version_1_exclusion, public_file_mode);
  return result;
}

void copy_ownership(const fs::path& model, const fs::path& path) {
  struct stat status{};
  if (::stat(model.c_str(), &status) != 0) return;
  std::ignore = ::lchown(path.c_str(), status.st_uid, status.st_gid);
  ::fchmodat(AT_FDCWD, path.c_str(), status.st_mode & ALLPERMS, AT_SYMLINK_NOFOLLOW);
}

}  // namespace fieldlock::cli
