// `fieldlock import`, which copies the metadata of a local directory tree.

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cstring>
#include <filesystem>
#include <map>

#include "cli/command_line.h"
#include "cli/tree_walker.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

struct ImportArguments {
  std::string source_directory;
  Location destination;
  bool is_quiet = false;
};

struct SourceEntry {
  fs::path path;
  Location destination;
  struct stat status{};
};

/// Until its entries are complete, only the caller can enter a directory.
constexpr std::uint32_t initial_directory_mode = 0700;
std::uint32_t get_initial_file_mode(const struct stat& status) { return (status.st_mode & 0777U) | 0600U; }

std::unexpected<Error> make_source_error(int error_number) {
  const Status status = parse_status_name(strerrorname_np(error_number)).value_or(Status::invalid_argument);
  return std::unexpected(
      Error{.status = status,
            .message = "cannot read the source: " + std::generic_category().message(error_number)});
}

/// Returns the bytes that `read(buffer, capacity)` gives, as getxattr and listxattr do.
Result<std::string> read_xattr_bytes(auto read) {
  std::array<char, max_xattr_value_bytes> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const ssize_t size = read(buffer.data(), buffer.size());
  if (size < 0 && errno != ENOTSUP) return make_source_error(errno);
  return std::string(buffer.data(), std::max<ssize_t>(size, 0));
}

Result<std::vector<Xattr>> read_xattrs(const fs::path& path) {
  const auto names = read_xattr_bytes(std::bind_front(llistxattr, path.c_str()));
  if (!names) return std::unexpected(names.error());
  std::vector<Xattr> xattrs;
  for (std::size_t offset = 0; offset < names->size(); offset += xattrs.back().name.size() + 1) {
    const char* name = &(*names)[offset];
    auto value = read_xattr_bytes(std::bind_front(lgetxattr, path.c_str(), name));
    if (!value) return std::unexpected(value.error());
    xattrs.push_back({name, std::move(*value)});
  }
  return xattrs;
}

/// Reads all names at once, so that concurrent tasks hold no descriptors.
Result<std::vector<std::string>> read_names(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry{directory, error}; !error && entry != end(entry);
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_source_error(error.value());
  return names;
}

TimeUpdate convert_time(const timespec& time) {
  // 64-bit nanoseconds cover the years 1678 to 2262.
  constexpr std::int64_t ns_per_second = 1'000'000'000;
  constexpr std::int64_t max_seconds = (INT64_MAX / ns_per_second) - 1;
  return {TimeUpdate::Kind::value,
          (std::clamp<std::int64_t>(time.tv_sec, -max_seconds, max_seconds) * ns_per_second) + time.tv_nsec};
}

class Importer {
 public:
  explicit Importer(TreeWalker& walker) : walker_(walker) {}

  Task<> import_entry(SourceEntry entry) {
    if (lstat(entry.path.c_str(), &entry.status) != 0) {
      check_result(entry, Result<void>{make_source_error(errno)});
      co_return;
    }
    if (S_ISDIR(entry.status.st_mode) || entry.status.st_nlink == 1) {
      co_await import_inode(entry);
    } else {
      co_await import_hard_link(entry);
    }
  }

 private:
  /// An inode with several names. The first name creates it, and the others wait for that.
  struct LinkedInode {
    std::optional<InodeId> inode;
    bool is_being_created = false;
    std::vector<std::coroutine_handle<>> waiters;
  };

  struct CreationAwaiter : std::suspend_always {
    LinkedInode* linked = nullptr;
    void await_suspend(std::coroutine_handle<> waiter) const { linked->waiters.push_back(waiter); }
  };

  template <class Value>
  bool check_result(const SourceEntry& entry, const Result<Value>& result) {
    if (!result) walker_.report_error(entry.path.native(), result.error());
    return result.has_value();
  }

  Task<> import_hard_link(const SourceEntry& entry) {
    LinkedInode& linked = linked_inodes_[{entry.status.st_dev, entry.status.st_ino}];
    while (linked.is_being_created) co_await CreationAwaiter{.linked = &linked};
    if (linked.inode) {
      if (check_result(entry, co_await walker_.call(Link{*linked.inode, entry.destination})))
        walker_.count_entry();
      co_return;
    }
    linked.is_being_created = true;
    linked.inode = co_await import_inode(entry);
    linked.is_being_created = false;
    for (const auto waiter : std::exchange(linked.waiters, {})) waiter.resume();
  }

  Task<std::optional<InodeId>> import_inode(const SourceEntry& entry) {
    const Result<InodeReply> created = co_await create_inode(entry);
    if (!check_result(entry, created)) co_return std::nullopt;
    if (S_ISDIR(entry.status.st_mode)) co_await import_children(entry, created->inode);
    if (!S_ISLNK(entry.status.st_mode)) co_await copy_xattrs(entry, created->inode);
    co_await copy_attributes(entry, created->inode);
    walker_.count_entry();
    co_return created->inode;
  }

  Task<Result<InodeReply>> create_inode(const SourceEntry& entry) {
    const mode_t mode = entry.status.st_mode;
    if (S_ISDIR(mode)) co_return co_await walker_.call(Mkdir{entry.destination, initial_directory_mode});
    if (S_ISREG(mode))
      co_return co_await walker_.call(Create{entry.destination, get_initial_file_mode(entry.status)});
    if (!S_ISLNK(mode)) {
      co_return std::unexpected(
          Error{.status = Status::not_supported, .message = "devices, FIFOs and sockets are not imported"});
    }
    std::error_code error;
    const fs::path target = fs::read_symlink(entry.path, error);
    if (error) co_return make_source_error(error.value());
    co_return co_await walker_.call(Symlink{entry.destination, target});
  }

  Task<> import_children(const SourceEntry& entry, InodeId directory) {
    const Result<std::vector<std::string>> names = read_names(entry.path);
    if (!check_result(entry, names)) co_return;
    TreeWalker::TaskGroup children{walker_};
    for (const std::string& name : *names) {
      co_await children.start_task(import_entry({entry.path / name, {directory, name}}));
    }
    co_await children.wait_for_tasks();
  }

  Task<> copy_xattrs(const SourceEntry& entry, InodeId inode) {
    const Result<std::vector<Xattr>> xattrs = read_xattrs(entry.path);
    if (!check_result(entry, xattrs)) co_return;
    for (const Xattr& xattr : *xattrs) {
      // The servers would store an ACL without enforcing it.
      if (xattr.name.starts_with("system.")) {
        walker_.report_error(entry.path.native(),
                             {.status = Status::not_supported, .message = "ACLs are not imported"});
      } else {
        check_result(entry, co_await walker_.call(SetXattr{inode, xattr.name, xattr.value}));
      }
    }
  }

  /// The mode follows the owner, because chown clears set-id bits. The times come last.
  Task<> copy_attributes(const SourceEntry& entry, InodeId inode) {
    const struct stat& status = entry.status;
    const bool is_file = S_ISREG(status.st_mode);
    if (is_file && status.st_size != 0) {
      check_result(entry, co_await walker_.call(SetSize{inode, static_cast<std::uint64_t>(status.st_size)}));
    }
    const bool has_owner =
        check_result(entry, co_await walker_.call(Chown{inode, status.st_uid, status.st_gid, false}));
    // Set-id bits must not apply to the caller's ids.
    const std::uint32_t mode = status.st_mode & (has_owner ? 07777U : 01777U);
    if (S_ISDIR(status.st_mode) || (is_file && mode != get_initial_file_mode(status))) {
      check_result(entry, co_await walker_.call(Chmod{inode, mode}));
    }
    const SetTimes times{inode, convert_time(status.st_atim), convert_time(status.st_mtim), false};
    check_result(entry, co_await walker_.call(times));
  }

  TreeWalker& walker_;
  std::map<std::pair<dev_t, ino_t>, LinkedInode> linked_inodes_;
};

int run_import(const ImportArguments& arguments, const Invocation& invocation) {
  std::error_code error;
  const fs::path source = fs::canonical(arguments.source_directory, error);
  if (!fs::is_directory(source, error)) {
    throw CommandError{
        fmt::format("SOURCE_DIRECTORY {:?} is not an accessible directory", arguments.source_directory)};
  }
  TreeWalker walker{invocation, "import", arguments.is_quiet};
  Importer importer{walker};
  walker.run_task(importer.import_entry({source, arguments.destination}));
  walker.print_summary();
  return walker.get_exit_code();
}

void define_import(const Command& command, ImportArguments& arguments) {
  command.add_text("SOURCE_DIRECTORY", arguments.source_directory, "A local directory");
  command.add_path("PATH", arguments.destination, "Absolute path of the copy; it must not exist");
  command.add_flag("-q,--quiet", arguments.is_quiet, "Show no progress");
}

}  // namespace

void add_import_command(CommandLine& command_line) {
  command_line.add_call_command<ImportArguments>(
      {"import", "Files and trees", "Copy the metadata of a local directory tree",
       "import --uid 0 /data/run1 /run1"},
      run_import, define_import);
}

}  // namespace fieldlock::cli
