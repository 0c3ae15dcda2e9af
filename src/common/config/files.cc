#include "common/config/files.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <cstdio>

#include "common/net/descriptor.h"

namespace fieldlock {
namespace {

/// Gives `file` the access rights of `source`, whose status is `source_status`. Sets errno if it fails.
bool copy_access_rights(const std::filesystem::path& source, const struct stat& source_status,
                        mode_t default_mode, const Descriptor& file) {
  if (fchown(file.get(), source_status.st_uid, source_status.st_gid) != 0) {
    // Only root can give a file away. A new owner takes no read access from anybody if all have it.
    constexpr mode_t readable_by_all = S_IRUSR | S_IRGRP | S_IROTH;
    if ((source_status.st_mode & readable_by_all) == readable_by_all)
      return fchmod(file.get(), public_file_mode) == 0;
    // Neither does another group, if the group has no rights.
    if (source_status.st_uid != geteuid() || (source_status.st_mode & S_IRWXG) != 0) return false;
  }
  if ((source_status.st_mode & S_IWOTH) != 0) return fchmod(file.get(), default_mode) == 0;
  // With an ACL, the group bits of the mode are its mask.
  constexpr auto acl_name = "system.posix_acl_access";
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t acl_size = getxattr(source.c_str(), acl_name, acl.data(), acl.size());
  if (acl_size <= 0) fremovexattr(file.get(), acl_name);
  if (acl_size > 0 && fsetxattr(file.get(), acl_name, acl.data(), acl_size, 0) != 0) return false;
  return fchmod(file.get(), source_status.st_mode & ALLPERMS) == 0;
}

bool write_contents(const Descriptor& file, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t byte_count = write(file.get(), contents.data(), contents.size());
    if (byte_count < 0) return false;
    contents.remove_prefix(byte_count);
  }
  return fsync(file.get()) == 0;
}

/// Sets errno if it fails. Some file systems lack RENAME_NOREPLACE, and some of those also lack hard links.
bool rename_without_replacing(const char* source, const char* destination) {
  if (renameat2(AT_FDCWD, source, AT_FDCWD, destination, RENAME_NOREPLACE) == 0) return true;
  if (errno != EINVAL) return false;
  if (link(source, destination) == 0) return unlink(source) == 0;
  // Linux reports an existing destination before it reports that links are unsupported.
  return (errno == EPERM || errno == ENOTSUP || errno == ENOSYS) && rename(source, destination) == 0;
}

}  // namespace

OrError<std::string> read_file(const std::filesystem::path& path) {
  constexpr std::size_t max_file_bytes = std::size_t{16} << 20U;
  const Descriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_open()) return make_file_failure("read", path);
  std::string contents;
  std::array<char, 16384> buffer{};
  while (contents.size() <= max_file_bytes) {
    const ssize_t byte_count = read(file.get(), buffer.data(), buffer.size());
    if (byte_count < 0) return make_file_failure("read", path);
    if (byte_count == 0) return contents;
    contents.append(buffer.data(), byte_count);
  }
  return make_failure("cannot read {}: it has more than {} bytes", path.string(), max_file_bytes);
}

OrError<> replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  std::error_code error;
  std::filesystem::path target = std::filesystem::canonical(path, error);
  struct stat old_status{};
  const bool is_existing = !error && stat(target.c_str(), &old_status) == 0 && S_ISREG(old_status.st_mode);
  if (!is_existing) target = path;
  const std::string temporary_path = target.string() + ".tmp";
  unlink(temporary_path.c_str());
  const Descriptor file{open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                             is_existing ? private_file_mode : mode)};
  if (!file.is_open()) return make_file_failure("write", path);
  const bool has_access_rights = !is_existing || copy_access_rights(target, old_status, mode, file);
  if (!has_access_rights || !write_contents(file, contents) ||
      rename(temporary_path.c_str(), target.c_str()) != 0) {
    auto failure = make_file_failure(has_access_rights ? "write" : "keep the owner and mode of", path);
    unlink(temporary_path.c_str());
    return failure;
  }
  return sync_parent_directory(target);
}

OrError<> create_private_file(const std::filesystem::path& path) {
  const Descriptor file{open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, private_file_mode)};
  if (!file.is_open()) return make_file_failure("create", path);
  return {};
}

OrError<> publish_file(const std::filesystem::path& source, const std::filesystem::path& destination) {
  const Descriptor file{open(source.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_open() || fsync(file.get()) != 0) return make_file_failure("write", source);
  if (!rename_without_replacing(source.c_str(), destination.c_str()))
    return make_file_failure("create", destination);
  return sync_parent_directory(destination);
}

OrError<> create_directory_tree(const std::filesystem::path& directory) {
  std::filesystem::path prefix;
  for (const auto& component : directory) {
    prefix /= component;
    if (mkdir(prefix.c_str(), 0777) == 0) {
      if (auto synced = sync_parent_directory(prefix); !synced) return synced;
    } else if (errno != EEXIST) {
      return make_file_failure("create the directory", prefix);
    }
  }
  return {};
}

OrError<> sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const Descriptor directory{open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!directory.is_open() || fsync(directory.get()) != 0) return make_file_failure("sync", parent);
  return {};
}

bool is_present(const std::filesystem::path& path) { return access(path.c_str(), F_OK) == 0; }

std::unexpected<std::string> make_file_failure(std::string_view action, const std::filesystem::path& path) {
  const std::string reason = describe_errno();
  return make_failure("cannot {} {}: {}", action, path.string(), reason);
}

}  // namespace fieldlock
