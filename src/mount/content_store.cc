#include "mount/content_store.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <charconv>
#include <memory>

#include "common/config/files.h"
#include "mount/errors.h"

namespace fieldlock::mount {
namespace {

// Permissions are checked in the mount, so other users must not reach the contents directly.
constexpr mode_t private_directory_mode = 0700;

std::string get_bucket_path(InodeId inode) {
  return std::to_string(std::to_underlying(inode) % ContentStore::bucket_count);
}

std::string get_file_path(InodeId inode) {
  return fmt::format("{}/{}", get_bucket_path(inode), std::to_underlying(inode));
}

OrError<> claim_directory(const std::filesystem::path& directory, std::string_view cluster_identity) {
  const std::filesystem::path path = directory / "cluster-identity";
  const Descriptor guard{
      ::open((directory / "identity-lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, private_file_mode)};
  if (!guard.is_open() || ::flock(guard.get(), LOCK_EX) != 0) return make_file_failure("lock", directory);
  if (!is_present(path)) return replace_file(path, cluster_identity, public_file_mode);
  const OrError<std::string> stored = read_file(path);
  if (!stored) return std::unexpected(stored.error());
  if (*stored == cluster_identity) return {};
  return make_failure(
      "the data directory {} belongs to another cluster. If this cluster is a restored copy of that one, "
      "remove {}; the mount then deletes the contents of every inode that this cluster lacks",
      directory.string(), path.string());
}

}  // namespace

OrError<ContentStore> ContentStore::open_directory(const std::filesystem::path& directory,
                                                   std::string_view cluster_identity) {
  if (auto created = create_directory_tree(directory); !created) return std::unexpected(created.error());
  Descriptor descriptor{::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!descriptor.is_open()) return make_file_failure("open", directory);
  if (auto claimed = claim_directory(directory, cluster_identity); !claimed)
    return std::unexpected(claimed.error());
  return ContentStore{std::move(descriptor)};
}

Descriptor ContentStore::open_path(const std::string& path, int flags) const {
  Descriptor descriptor{
      ::openat(directory_.get(), path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, private_file_mode)};
  if (!descriptor.is_open() && errno != ENOENT) throw_errno(errno);
  return descriptor;
}

ContentFile ContentStore::open_file(InodeId inode) const {
  return ContentFile{open_path(get_file_path(inode), O_RDWR)};
}

ContentFile ContentStore::open_or_create_file(InodeId inode) const {
  const std::string path = get_file_path(inode);
  if (ContentFile file{open_path(path, O_RDWR | O_CREAT)}; file.is_open()) return file;
  if (::mkdirat(directory_.get(), get_bucket_path(inode).c_str(), private_directory_mode) != 0 &&
      errno != EEXIST) {
    throw_errno(errno);
  }
  ContentFile file{open_path(path, O_RDWR | O_CREAT)};
  if (!file.is_open()) throw_errno(EIO);
  return file;
}

bool ContentStore::has_file(InodeId inode) const {
  return ::faccessat(directory_.get(), get_file_path(inode).c_str(), F_OK, 0) == 0;
}

void ContentStore::remove_file_unless_open(InodeId inode) const {
  const ContentFile file = open_file(inode);
  if (!file.is_open() || file.is_locked_elsewhere(ContentLock::open)) return;
  if (::unlinkat(directory_.get(), get_file_path(inode).c_str(), 0) != 0 && errno != ENOENT)
    throw_errno(errno);
}

void ContentStore::sync_name(InodeId inode) const {
  check_call(::fsync(open_path(get_bucket_path(inode), O_RDONLY | O_DIRECTORY).get()));
  check_call(::fsync(directory_.get()));
}

Descriptor ContentStore::try_lock_sweeping() const {
  Descriptor lock = open_path("sweep-lock", O_RDWR | O_CREAT);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) throw_errno(errno);
  return {};
}

std::vector<InodeId> ContentStore::list_bucket(std::uint32_t bucket) const {
  const Descriptor descriptor = open_path(std::to_string(bucket), O_RDONLY | O_DIRECTORY);
  if (!descriptor.is_open()) return {};
  const std::unique_ptr<DIR, int (*)(DIR*)> stream{
      ::fdopendir(check_call(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0))), ::closedir};
  if (!stream) throw_errno(errno);
  std::vector<InodeId> inodes;
  while (const dirent* entry = ::readdir(stream.get())) {
    const std::string_view name{entry->d_name};
    std::uint64_t number = 0;
    if (std::from_chars(name.begin(), name.end(), number).ptr == name.end() && number != 0)
      inodes.push_back(InodeId{number});
  }
  return inodes;
}

struct statvfs ContentStore::get_usage() const {
  struct statvfs usage{};
  check_call(::fstatvfs(directory_.get(), &usage));
  return usage;
}

}  // namespace fieldlock::mount
