#include "mount/directory_path/directory_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <cstdio>
#include <utility>

#include "common/config/config_reader.h"
#include "common/config/files.h"
#include "common/net/random_seed.h"
#include "mount/directory_path/frozen_identity.h"

namespace fieldlock::mount {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t format_version = 2;
constexpr std::uint32_t frozen_format_version = 3;
constexpr auto identity_name = "identity.toml";
constexpr auto version_1_identity_name = "cluster-identity";
constexpr std::string_view version_1_exclusion = "This directory needs Fieldlock 0.2 or later.\n";

std::string format_identity(const DirectoryIdentity& identity, std::uint32_t version = format_version) {
  return fmt::format(
      "format_version = {}\ndata_directory = \"{:016x}\"\nnamespace = \"{:016x}\"\nepoch = \"{:016x}\"\n",
      version, std::to_underlying(identity.data_directory), std::to_underlying(identity.namespace_id),
      std::to_underlying(identity.epoch));
}

fs::path get_former_epoch_path(const fs::path& directory, NamespaceEpoch epoch) {
  return directory / fmt::format("former-epochs/{:016x}", std::to_underlying(epoch));
}

bool is_owned_by_root(const fs::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && status.st_uid == 0;
}

/// Writes `text` under a name that no other host uses, and gives it the name `path` with `set_name`, which is
/// link or rename.
OrError<> install_file(const fs::path& path, std::string_view text,
                       int (*set_name)(const char*, const char*)) {
  const std::string temporary_path = fmt::format("{}.{:016x}", path.string(), read_random_seed());
  OrError<> result = create_directory_tree(path.parent_path());
  if (result) result = replace_file(temporary_path, text, public_file_mode);
  if (result) copy_ownership(path, temporary_path, true);
  if (result && set_name(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST)
    result = make_file_failure("write", path);
  ::unlink(temporary_path.c_str());
  return result ? sync_parent_directory(path) : result;
}

OrError<DirectoryIdentity> read_identity_fields(ConfigReader& reader) {
  const DirectoryIdentity identity{DataDirectoryId{reader.read_hexadecimal("data_directory")},
                                   NamespaceId{reader.read_hexadecimal("namespace")},
                                   NamespaceEpoch{reader.read_hexadecimal("epoch")}};
  if (auto finished = reader.finish_reading(); !finished) return std::unexpected(finished.error());
  return identity;
}

}  // namespace

fs::path get_identity_path(const fs::path& directory) { return directory / identity_name; }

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
  // A concurrent first mount writes the identity before anything else, so it is read last.
  if (is_present(directory / identity_name)) {
    const OrError<DirectoryIdentity> identity = read_identity(directory);
    if (!identity) return std::unexpected(identity.error());
    inspection.identity = *identity;
    inspection.version_1_certificate.reset();
  }
  return inspection;
}

OrError<DirectoryIdentity> read_identity(const fs::path& directory) {
  ConfigReader reader{directory / identity_name};
  const std::uint32_t version = reader.read_integer("format_version", format_version, UINT32_MAX);
  if (version > frozen_format_version) {
    return make_failure("the data directory {} has format version {}, and this build reads up to {}",
                        directory.string(), version, frozen_format_version);
  }
  if (version == frozen_format_version) {
    return make_failure(
        "the data directory {} has format version {}, which only a cluster with this directory as its "
        "content "
        "store can use; see guide/data-directory.md",
        directory.string(), version);
  }
  return read_identity_fields(reader);
}

std::optional<DirectoryIdentity> find_frozen_identity(const fs::path& directory) {
  ConfigReader reader{directory / identity_name};
  if (reader.read_integer("format_version", format_version, UINT32_MAX) != frozen_format_version)
    return std::nullopt;
  const OrError<DirectoryIdentity> identity = read_identity_fields(reader);
  return identity ? std::optional{*identity} : std::nullopt;
}

OrError<> freeze_identity(const fs::path& directory, const DirectoryIdentity& identity) {
  return install_file(directory / identity_name, format_identity(identity, frozen_format_version), ::rename);
}

std::optional<IdentityVersion> find_identity_version(int directory_descriptor) {
  struct statx status{};
  // The directory comes first, so that a cached entry for the name is dropped if it was replaced.
  for (const char* name : {".", identity_name}) {
    if (::statx(directory_descriptor, name, AT_STATX_FORCE_SYNC, STATX_INO | STATX_CTIME, &status) != 0)
      return std::nullopt;
  }
  return IdentityVersion{status.stx_ino, status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec};
}

// Most NFS clients cannot read the birth time.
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

void copy_ownership(const fs::path& model, const fs::path& path, bool with_mode) {
  struct stat status{};
  if (::stat(model.c_str(), &status) != 0) return;
  std::ignore = ::lchown(path.c_str(), status.st_uid, status.st_gid);
  if (with_mode) ::fchmodat(AT_FDCWD, path.c_str(), status.st_mode & ALLPERMS, AT_SYMLINK_NOFOLLOW);
}

OrError<> create_marker(const fs::path& path) {
  OrError<> result = install_file(path, "", ::rename);
  const fs::path subdirectory = path.parent_path();
  const fs::path directory = subdirectory.parent_path();
  // Root's bind of an empty directory leaves an identity that does not show the mounts' user.
  if (!is_owned_by_root(get_identity_path(directory))) {
    copy_ownership(get_identity_path(directory), subdirectory, false);
  } else if (is_owned_by_root(subdirectory)) {
    copy_ownership(directory, subdirectory, true);
  }
  return result;
}

OrError<> record_former_epoch(const fs::path& directory, NamespaceEpoch epoch) {
  return create_marker(get_former_epoch_path(directory, epoch));
}

OrError<bool> has_former_epoch(const fs::path& directory, NamespaceEpoch epoch) {
  const fs::path path = get_former_epoch_path(directory, epoch);
  if (::access(path.c_str(), F_OK) == 0) return true;
  if (errno != ENOENT) return make_file_failure("examine", path);
  return false;
}

OrError<DirectoryIdentity> create_identity(const fs::path& directory, const DirectoryIdentity& identity) {
  const OrError<> result = install_file(directory / identity_name, format_identity(identity), ::link);
  return result ? read_identity(directory) : std::unexpected(result.error());
}

OrError<> replace_identity(const fs::path& directory, const DirectoryIdentity& identity) {
  const OrError<> result = install_file(directory / identity_name, format_identity(identity), ::rename);
  return result ? exclude_version_1_mounts(directory) : result;
}

OrError<> exclude_version_1_mounts(const fs::path& directory) {
  const fs::path path = directory / version_1_identity_name;
  if (read_file(path) == version_1_exclusion) return {};
  return install_file(path, version_1_exclusion, ::rename);
}

}  // namespace fieldlock::mount
