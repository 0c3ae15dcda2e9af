#include "mount/directory_path/content_store.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <utility>

#include "common/config/files.h"
#include "common/net/random_seed.h"
#include "fieldlock/limits.h"
#include "mount/directory_path/directory_identity.h"
#include "mount/fuse/errors.h"

namespace fieldlock::mount {
namespace {

std::string get_bucket_path(InodeId inode) {
  return std::to_string(std::to_underlying(inode) % ContentStore::bucket_count);
}

/// Returns nothing unless `name` is one that get_content_path produces in `bucket`.
std::optional<ContentId> parse_content_name(std::uint32_t bucket, std::string_view name) {
  std::uint64_t inode = 0;
  std::uint64_t generation = 0;
  const char* inode_end = std::from_chars(name.begin(), name.end(), inode).ptr;
  if (inode_end != name.end()) std::from_chars(std::next(inode_end), name.end(), generation);
  const ContentId content{InodeId{inode}, generation};
  if (get_content_path(content) != fmt::format("{}/{}", bucket, name)) return std::nullopt;
  return content;
}

/// Throws EMFILE if `file` has one of the highest descriptor numbers. Open files keep their descriptors for
/// any time, and would otherwise leave none for a connection to a server.
ContentFile check_descriptor_reserve(ContentFile file) {
  constexpr rlim_t max_reserved_count = 64;
  rlimit limit{};
  check_call(::getrlimit(RLIMIT_NOFILE, &limit));
  if (file.is_open() &&
      std::cmp_greater_equal(file.get_descriptor(),
                             limit.rlim_cur - std::min(max_reserved_count, limit.rlim_cur / 8)))
    throw_errno(EMFILE);
  return file;
}

}  // namespace

std::string get_content_path(ContentId content) {
  const std::string path =
      fmt::format("{}/{}", get_bucket_path(content.inode), std::to_underlying(content.inode));
  return content.generation == 0 ? path : fmt::format("{}.{}", path, content.generation);
}

Descriptor ContentStore::open_path(const std::string& path, int flags) const {
  Descriptor descriptor{
      ::openat(directory_.get_descriptor(), path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, private_file_mode)};
  if (!descriptor.is_open() && errno != ENOENT) throw_errno(errno);
  return descriptor;
}

ContentFile ContentStore::create_path(InodeId inode, const std::string& path) const {
  if (ContentFile file{open_path(path, O_RDWR | O_CREAT), directory_}; file.is_open()) return file;
  directory_.create_subdirectory(get_bucket_path(inode));
  revalidate_bucket(inode);
  ContentFile file{open_path(path, O_RDWR | O_CREAT), directory_};
  if (!file.is_open()) throw_errno(EIO);
  return file;
}

void ContentStore::revalidate_bucket(InodeId inode) const {
  for (const std::string& path : {std::string{"."}, get_bucket_path(inode)}) {
    struct statx status{};
    ::statx(directory_.get_descriptor(), path.c_str(), AT_STATX_FORCE_SYNC, STATX_MTIME, &status);
  }
}

ContentFile ContentStore::open_file(ContentId content, ContentAccess access) const {
  return check_descriptor_reserve(open_named_file(content, access));
}

ContentFile ContentStore::open_named_file(ContentId content, ContentAccess access) const {
  const std::string path = get_content_path(content);
  if (access == ContentAccess::create) return create_path(content.inode, path);
  const int flags = access == ContentAccess::read ? O_RDONLY : O_RDWR;
  if (ContentFile file{open_path(path, flags), directory_}; file.is_open()) return file;
  revalidate_bucket(content.inode);
  return ContentFile{open_path(path, flags), directory_};
}

ContentFile ContentStore::create_anonymous_file(InodeId inode) const {
  // NFS has no O_TMPFILE.
  const std::string path = fmt::format("{}.tmp-{}", get_content_path({inode}), read_random_seed());
  ContentFile file = create_path(inode, path);
  check_call(::unlinkat(directory_.get_descriptor(), path.c_str(), 0));
  return check_descriptor_reserve(std::move(file));
}

std::optional<std::uint64_t> ContentStore::find_length(ContentId content) const {
  // Unlike a stat, an open revalidates the cached attributes of a network file system.
  const ContentFile file = open_named_file(content, ContentAccess::read);
  if (!file.is_open()) return std::nullopt;
  return check_call(::lseek(file.get_descriptor(), 0, SEEK_END));
}

void ContentStore::link_file(const std::filesystem::path& source, ContentId content) const {
  directory_.create_subdirectory(get_bucket_path(content.inode));
  if (::linkat(AT_FDCWD, source.c_str(), directory_.get_descriptor(), get_content_path(content).c_str(), 0) !=
          0 &&
      errno != EEXIST) {
    throw_errno(errno);
  }
  sync_name(content.inode);
}

void ContentStore::mark_outdated(ContentId content) const {
  // A file system without that bit must still free the file.
  ::fchmodat(directory_.get_descriptor(), get_content_path(content).c_str(), private_file_mode | S_ISVTX,
             AT_SYMLINK_NOFOLLOW);
}

void ContentStore::remove_file(ContentId content) const {
  const std::string path = get_content_path(content);
  if (::unlinkat(directory_.get_descriptor(), path.c_str(), 0) == 0) return;
  revalidate_bucket(content.inode);
  if (::unlinkat(directory_.get_descriptor(), path.c_str(), 0) != 0 && errno != ENOENT) throw_errno(errno);
}

bool ContentStore::is_deleted(ContentId content) const {
  struct statx status{};
  return ::statx(directory_.get_descriptor(), get_content_path(content).c_str(),
                 AT_SYMLINK_NOFOLLOW | AT_STATX_DONT_SYNC, 0, &status) != 0 &&
         errno == ENOENT;
}

bool ContentStore::has_space_for_copy(const ContentFile& file, std::uint64_t length) const {
  struct stat status{};
  check_call(::fstat(file.get_descriptor(), &status));
  const struct statvfs usage = get_usage();
  // A file system without a size reports no blocks.
  return usage.f_blocks == 0 ||
         std::min<std::uint64_t>(length, status.st_blocks * S_BLKSIZE) <= usage.f_bavail * usage.f_frsize;
}

void ContentStore::sync_name(InodeId inode) const {
  if (!sync_bucket(inode)) throw_errno(ENOENT);
  check_call(::fsync(directory_.get_descriptor()));
}

bool ContentStore::sync_bucket(InodeId inode) const {
  const Descriptor bucket{::openat(directory_.get_descriptor(), get_bucket_path(inode).c_str(),
                                   O_RDONLY | O_DIRECTORY | O_CLOEXEC | O_NOFOLLOW)};
  if (!bucket.is_open() && errno == ENOENT) return false;
  if (!bucket.is_open() && !is_descriptor_limit(errno)) throw_errno(errno);
  check_call(bucket.is_open() ? ::fsync(bucket.get()) : ::syncfs(directory_.get_descriptor()));
  return true;
}

void ContentStore::check_allocation(const Allocation& allocation) const {
  if (allocation.get_min_size() > max_file_size_bytes) throw_errno(EFBIG);
  // lseek refuses an offset beyond the file system's largest size.
  const Descriptor file = open_path(get_identity_path({}), O_RDONLY);
  const auto end_offset = static_cast<off_t>(allocation.offset + allocation.length);
  if (file.is_open() && ::lseek(file.get(), end_offset, SEEK_SET) < 0 && errno == EINVAL) throw_errno(EFBIG);
}

std::vector<ContentId> ContentStore::list_bucket(std::uint32_t bucket) const {
  const Descriptor descriptor = open_path(std::to_string(bucket), O_RDONLY | O_DIRECTORY);
  if (!descriptor.is_open()) return {};
  const std::unique_ptr<DIR, int (*)(DIR*)> stream{
      ::fdopendir(check_call(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0))), ::closedir};
  if (!stream) throw_errno(errno);
  std::vector<ContentId> contents;
  while (true) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());
    if (entry == nullptr) break;
    if (const auto content = parse_content_name(bucket, entry->d_name)) contents.push_back(*content);
  }
  if (errno != 0) throw_errno(errno);
  return contents;
}

struct statvfs ContentStore::get_usage() const {
  struct statvfs usage{};
  check_call(::fstatvfs(directory_.get_descriptor(), &usage));
  return usage;
}

}  // namespace fieldlock::mount
