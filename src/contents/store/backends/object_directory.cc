#include "contents/store/backends/object_directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <memory>
#include <span>

#include "common/base/overloaded.h"
#include "common/net/descriptor.h"
#include "common/net/or_error.h"
#include "common/net/random_seed.h"
#include "contents/store/backends/directory_backend.h"

namespace fieldlock {
namespace {

/// Each page reads and sorts whole directories, so pages are large.
constexpr std::size_t max_page_object_count = 16384;
constexpr std::size_t max_remembered_directory_count = 1U << 18U;

constexpr std::string_view object_prefix = "objects/";

/// Makes `request` relative to the subdirectory `objects`, if it selects only names below that.
bool remove_object_prefix(StoreRequest& request) {
  const auto remove_prefix = [](std::string& name) {
    const bool has_prefix = name.starts_with(object_prefix);
    if (has_prefix) name.erase(0, object_prefix.size());
    return has_prefix;
  };
  const auto convert_list = [&](ListRequest& list) {
    if (!remove_prefix(list.prefix)) return false;
    // Every name is below "~".
    if (!remove_prefix(list.start_after)) list.start_after = list.start_after < object_prefix ? "" : "~";
    return true;
  };
  return std::visit(Overloaded{convert_list, [&](auto& other) { return remove_prefix(other.name); }},
                    request);
}

std::unexpected<StoreError> make_errno_error(int error_number = errno) {
  StoreErrorKind kind = StoreErrorKind::unavailable;
  if (error_number == ENOENT || error_number == ESTALE) kind = StoreErrorKind::not_found;
  if (error_number == EEXIST) kind = StoreErrorKind::already_exists;
  if (error_number == ENOSPC || error_number == EDQUOT) kind = StoreErrorKind::no_space;
  if (error_number == EACCES || error_number == EPERM || error_number == EROFS) kind = StoreErrorKind::denied;
  return std::unexpected(StoreError{kind, describe_errno(error_number)});
}

/// Makes a thread of root access files as the given user and group.
class FileSystemIdentity {
 public:
  FileSystemIdentity(uid_t uid, gid_t gid) : is_changed_(geteuid() == 0 && (uid != 0 || gid != getegid())) {
    if (is_changed_) set_identity(uid, gid);
  }
  FileSystemIdentity(const FileSystemIdentity&) = delete;
  FileSystemIdentity& operator=(const FileSystemIdentity&) = delete;
  ~FileSystemIdentity() {
    if (is_changed_) set_identity(0, getegid());
  }

 private:
  static void set_identity(uid_t uid, gid_t gid) {
    setfsgid(gid);
    setfsuid(uid);
  }

  bool is_changed_;
};

std::string get_parent_name(const std::string& name) {
  const std::size_t slash = name.rfind('/');
  return slash == std::string::npos ? "." : name.substr(0, slash);
}

StoreResult<> sync_directory(int root, const std::string& name) {
  const Descriptor directory{openat(root, name.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!directory.is_open() || fsync(directory.get()) != 0) return make_errno_error();
  return {};
}

StoreResult<> write_durably(int descriptor, const std::vector<SharedBytes>& parts) {
  std::vector<iovec> vectors;
  for (const SharedBytes& part : parts) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    if (!part->empty()) vectors.push_back({const_cast<char*>(part->data()), part->size()});
  }
  for (std::span remainder{vectors}; !remainder.empty();) {
    const ssize_t written_count = writev(descriptor, remainder.data(),
                                         static_cast<int>(std::min<std::size_t>(remainder.size(), IOV_MAX)));
    if (written_count < 0 && errno != EINTR) return make_errno_error();
    for (std::size_t byte_count = std::max<ssize_t>(written_count, 0); byte_count > 0;) {
      iovec& vector = remainder.front();
      const std::size_t consumed_count = std::min(byte_count, vector.iov_len);
      vector = {static_cast<char*>(vector.iov_base) + consumed_count, vector.iov_len - consumed_count};
      byte_count -= consumed_count;
      if (vector.iov_len == 0) remainder = remainder.subspan(1);
    }
  }
  if (fdatasync(descriptor) != 0) return make_errno_error();
  return {};
}

StoreResult<StoreReply> get_object(int root, const GetRequest& request) {
  const Descriptor file{openat(root, request.name.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW)};
  struct stat status{};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return make_errno_error();
  const auto size = static_cast<std::uint64_t>(status.st_size);
  const std::uint64_t available_count = size - std::min(size, request.offset);
  int error_number = 0;
  const auto read_bytes = [&](char* bytes, std::size_t length) {
    std::size_t byte_count = 0;
    while (byte_count < length && error_number == 0) {
      const ssize_t read_count = pread(file.get(), bytes + byte_count, length - byte_count,
                                       static_cast<off_t>(request.offset + byte_count));
      if (read_count == 0) break;
      if (read_count > 0) byte_count += static_cast<std::size_t>(read_count);
      if (read_count < 0 && errno != EINTR) error_number = errno;
    }
    return byte_count;
  };
  const std::size_t length =
      request.length == 0 ? available_count : std::min(available_count, request.length);
  StoreReply reply;
  // libstdc++ 12 passes the capacity to the operation, which can exceed `length`.
  reply.bytes.resize_and_overwrite(length,
                                   [&](char* bytes, std::size_t) { return read_bytes(bytes, length); });
  if (error_number != 0) return make_errno_error(error_number);
  return reply;
}

StoreResult<StoreReply> delete_object(int root, const DeleteRequest& request) {
  // The deletion need not be durable: a sweep finds an object that reappears.
  if (unlinkat(root, request.name.c_str(), 0) != 0 && errno != ENOENT) return make_errno_error();
  return {};
}

/// Returns the sorted names that `request` may select in or below them. Directories end with a slash, as
/// `directory_name` does unless it is empty.
StoreResult<std::vector<std::string>> list_candidates(int root, const std::string& directory_name,
                                                      const ListRequest& request) {
  const int descriptor = openat(root, (directory_name + ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0 && (errno == ENOENT || errno == ENOTDIR)) return {};
  if (descriptor < 0) return make_errno_error();
  const std::unique_ptr<DIR, int (*)(DIR*)> stream{fdopendir(descriptor), closedir};
  if (!stream) {
    const Descriptor owner{descriptor};
    return make_errno_error();
  }
  std::vector<std::string> names;
  errno = 0;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has the stream.
  for (const dirent* entry = nullptr; (entry = readdir(stream.get())) != nullptr; errno = 0) {
    std::string name = directory_name + static_cast<const char*>(entry->d_name);
    if (entry->d_name[0] == '.') continue;
    struct stat status{};
    if (entry->d_type == DT_DIR ||
        (entry->d_type == DT_UNKNOWN && fstatat(root, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         S_ISDIR(status.st_mode)))
      name += '/';
    const bool contains_start = name.ends_with('/') && request.start_after.starts_with(name);
    if (name.starts_with(request.prefix) && (name > request.start_after || contains_start))
      names.push_back(std::move(name));
  }
  if (errno != 0) return make_errno_error();
  std::ranges::sort(names);
  return names;
}

StoreResult<StoreReply> list_objects(int root, const ListRequest& request) {
  StoreReply reply;
  // A stack in descending order. The first name is the deepest directory that has all matches.
  std::vector<std::string> names{request.prefix.substr(0, request.prefix.rfind('/') + 1)};
  while (!names.empty() && !reply.page.has_more) {
    std::string name = std::move(names.back());
    names.pop_back();
    if (name.empty() || name.ends_with('/')) {
      const auto children = list_candidates(root, name, request);
      if (!children) return std::unexpected(children.error());
      names.insert(names.end(), children->rbegin(), children->rend());
      continue;
    }
    struct stat status{};
    if (fstatat(root, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno == ENOENT) continue;
      return make_errno_error();
    }
    reply.page.has_more = reply.page.objects.size() == max_page_object_count;
    if (!reply.page.has_more)
      reply.page.objects.push_back({std::move(name), static_cast<std::uint64_t>(status.st_size)});
  }
  return reply;
}

}  // namespace

struct ObjectDirectory::Root {
  int descriptor = -1;
  mode_t mode = 0;
  std::string_view prefix;  ///< Of the names below it.
};

StoreResult<StoreReply> ObjectDirectory::run_request(const StoreRequest& request) {
  // Opening them for each request follows a file system that is mounted again.
  Descriptor directory{open(get_object_directory(path_).c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  // Older files beside that directory can have another owner, and their parent may be closed to its owner.
  StoreRequest relative_request = request;
  const bool is_below_objects = remove_object_prefix(relative_request);
  if (directory.is_open() && !is_below_objects)
    directory = Descriptor{open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  struct stat status{};
  if (!directory.is_open() || fstat(directory.get(), &status) != 0) {
    const StoreErrorKind kind = errno == EACCES ? StoreErrorKind::denied : StoreErrorKind::unavailable;
    return std::unexpected(StoreError{kind, "cannot open its subdirectory objects: " + describe_errno()});
  }
  const FileSystemIdentity identity{is_below_objects ? status.st_uid : 0,
                                    is_below_objects ? status.st_gid : getegid()};
  const Root root{directory.get(), status.st_mode & ALLPERMS, is_below_objects ? object_prefix : ""};
  StoreResult<StoreReply> reply = std::visit(
      Overloaded{[&](const PutRequest& put) { return put_object(root, put); },
                 [&](const GetRequest& get) { return get_object(root.descriptor, get); },
                 [&](const DeleteRequest& deletion) { return delete_object(root.descriptor, deletion); },
                 [&](const ListRequest& list) { return list_objects(root.descriptor, list); }},
      relative_request);
  if (!reply) return reply;
  for (ListedObject& object : reply->page.objects) object.name.insert(0, root.prefix);
  return reply;
}

StoreResult<> ObjectDirectory::create_directories(const Root& root, const std::string& name) {
  const std::string full_name = std::string{root.prefix} + name;
  if (const std::scoped_lock lock{mutex_}; name == "." || durable_directories_.contains(full_name)) return {};
  const std::string parent_name = get_parent_name(name);
  if (auto created = create_directories(root, parent_name); !created) return created;
  if (mkdirat(root.descriptor, name.c_str(), root.mode) != 0 && errno != EEXIST) return make_errno_error();
  // Another process that has created it may not have synced it yet.
  if (auto synced = sync_directory(root.descriptor, parent_name); !synced) return synced;
  const std::scoped_lock lock{mutex_};
  if (durable_directories_.size() >= max_remembered_directory_count) durable_directories_.clear();
  durable_directories_.insert(full_name);
  return {};
}

StoreResult<StoreReply> ObjectDirectory::put_object(const Root& root, const PutRequest& request) {
  const std::string parent_name = get_parent_name(request.name);
  const bool is_atomic = request.mode != PutMode::create_unique;
  const std::string written_name =
      is_atomic ? fmt::format("{}/.{:016x}", parent_name, read_random_seed()) : request.name;
  const auto write_file = [&]() -> StoreResult<> {
    const Descriptor file{openat(root.descriptor, written_name.c_str(),
                                 O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, root.mode & DEFFILEMODE)};
    if (!file.is_open()) return make_errno_error();
    StoreResult<> result = write_durably(file.get(), request.parts);
    if (result && is_atomic) {
      // Unlike RENAME_NOREPLACE, a link is exclusive on NFS too.
      const int return_value =
          request.mode == PutMode::create
              ? linkat(root.descriptor, written_name.c_str(), root.descriptor, request.name.c_str(), 0)
              : renameat(root.descriptor, written_name.c_str(), root.descriptor, request.name.c_str());
      if (return_value != 0) result = make_errno_error();
    }
    if (!result || request.mode == PutMode::create) unlinkat(root.descriptor, written_name.c_str(), 0);
    return result;
  };
  StoreResult<> result = create_directories(root, parent_name);
  if (result) result = write_file();
  if (result) result = sync_directory(root.descriptor, parent_name);
  if (result) return {};
  if (result.error().kind != StoreErrorKind::not_found) return std::unexpected(result.error());
  // An operator has removed an empty directory. The next request creates it again.
  const std::scoped_lock lock{mutex_};
  durable_directories_.clear();
  return std::unexpected(StoreError{StoreErrorKind::unavailable, result.error().message});
}

}  // namespace fieldlock
