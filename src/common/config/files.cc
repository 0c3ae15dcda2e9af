#include "common/config/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>

#include "common/net/descriptor.h"

namespace fieldlock {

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
  const std::string temporary_path = path.string() + ".tmp";
  unlink(temporary_path.c_str());
  const Descriptor file{open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode)};
  if (!file.is_open()) return make_file_failure("write", path);
  while (!contents.empty()) {
    const ssize_t byte_count = write(file.get(), contents.data(), contents.size());
    if (byte_count < 0) return make_file_failure("write", path);
    contents.remove_prefix(byte_count);
  }
  if (fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_file_failure("write", path);
  }
  return sync_parent_directory(path);
}

OrError<> publish_file(const std::filesystem::path& source, const std::filesystem::path& destination) {
  const Descriptor file{open(source.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file.is_open() || fsync(file.get()) != 0) return make_file_failure("write", source);
  // Some file systems lack hard links, and others RENAME_NOREPLACE. All can claim a name with O_EXCL.
  if (!Descriptor{open(destination.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, private_file_mode)}
           .is_open())
    return make_file_failure("create", destination);
  if (rename(source.c_str(), destination.c_str()) != 0) return make_file_failure("replace", destination);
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
