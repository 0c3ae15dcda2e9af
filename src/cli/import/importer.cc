#include "cli/import/importer.h"

#include <algorithm>
#include <map>
#include <utility>

#include "cli/import/acl.h"
#include "cli/import/source_tree.h"
#include "common/protocol/type_bits.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

struct SourceEntry {
  fs::path path;
  Location destination;
  struct stat status{};
  std::vector<Xattr> xattrs;
};

using SourceId = std::pair<dev_t, ino_t>;
SourceId get_source_id(const SourceEntry& entry) { return {entry.status.st_dev, entry.status.st_ino}; }

/// Until its entries are complete, only the caller can enter a directory.
constexpr std::uint32_t initial_directory_mode = 0700;
std::uint32_t get_initial_file_mode(const struct stat& status) { return (status.st_mode & 0777U) | 0600U; }

/// What an inode still lacks. Each value includes the later ones.
enum class RemainingWork : std::uint8_t { size, attributes, times, contents };

struct DestinationInode {
  InodeId inode{};
  RemainingWork work = RemainingWork::size;
};

std::unexpected<Error> make_conflict() {
  return std::unexpected(
      Error{.status = Status::exists, .message = "the destination differs from the source, and is kept"});
}

/// Fails unless an interrupted import of `source` can have left `existing`.
Result<RemainingWork> find_remaining_work(const struct stat& source, const Attributes& existing) {
  if ((source.st_mode & S_IFMT) != get_type_bits(existing.type)) return make_conflict();
  const std::int64_t source_mtime_ns = convert_time(source.st_mtim).time_ns;
  if (existing.type == FileType::directory) {
    const bool is_incomplete = existing.dirstat->mtime_ns != source_mtime_ns &&
                               (existing.ownership->mode & 0777U) == initial_directory_mode;
    return is_incomplete ? RemainingWork::attributes : RemainingWork::times;
  }
  const SizeGroup& size = *existing.size;
  if (size.content != ContentState{}) return make_conflict();
  const bool has_size = std::cmp_equal(size.size, source.st_size) &&
                        (existing.type == FileType::symlink || size.written_size == size.size);
  if (has_size && size.mtime_ns == source_mtime_ns) return RemainingWork::contents;
  // Only a SetTimes, which an import sends last, moves the mtime away from the size group's change time.
  constexpr std::int64_t max_ctime_lead_ns = 1'000'000'000;
  if (size.mtime_ns > size.ctime_ns || size.mtime_ns < size.ctime_ns - max_ctime_lead_ns)
    return make_conflict();
  if (((existing.ownership->mode ^ source.st_mode) & (S_IRWXG | S_IRWXO)) != 0) return make_conflict();
  if (has_size) return RemainingWork::attributes;
  if (size.size == 0 && size.atime_ns == size.ctime_ns) return RemainingWork::size;
  return make_conflict();
}

class Importer {
 public:
  Importer(TreeWalker& walker, const ImportOptions& options) : walker_(walker), options_(options) {}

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

  /// An absent name may be a link to an inode that the interrupted import created under a later name. So a
  /// resumed import first finds those inodes.
  Task<> import_root() {
    const SourceEntry root{options_.source_directory, options_.destination};
    if (options_.is_resumed) co_await find_linked_inodes(root);
    co_await import_entry(root);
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

  Task<> import_hard_link(SourceEntry& entry) {
    LinkedInode& linked = linked_inodes_[get_source_id(entry)];
    while (linked.is_being_created) co_await CreationAwaiter{.linked = &linked};
    if (linked.inode) {
      if (check_result(entry, co_await add_link(entry, *linked.inode))) walker_.count_entry();
      co_return;
    }
    linked.is_being_created = true;
    linked.inode = co_await import_inode(entry);
    linked.is_being_created = false;
    for (const auto waiter : std::exchange(linked.waiters, {})) waiter.resume();
  }

  /// Ignores errors, which the import then meets again.
  Task<> find_linked_inodes(SourceEntry entry) {
    if (lstat(entry.path.c_str(), &entry.status) != 0) co_return;
    const bool is_directory = S_ISDIR(entry.status.st_mode);
    if (!is_directory && entry.status.st_nlink == 1) co_return;
    const Result<DestinationInode> existing = co_await find_inode(entry, entry.destination);
    if (!existing) co_return;
    if (!is_directory) {
      existing_inodes_[get_source_id(entry)] = existing->inode;
      co_return;
    }
    TreeWalker::TaskGroup children{walker_};
    for (const std::string& name : read_names(entry.path).value_or(std::vector<std::string>{}))
      co_await children.start_task(find_linked_inodes({entry.path / name, {existing->inode, name}}));
    co_await children.wait_for_tasks();
  }

  [[nodiscard]] bool is_resumable(const Error& error) const {
    return options_.is_resumed && error.status == Status::exists;
  }

  Task<Result<EmptyReply>> add_link(const SourceEntry& entry, InodeId inode) {
    const Result<EmptyReply> linked = co_await walker_.call(Link{inode, entry.destination});
    if (linked || !is_resumable(linked.error())) co_return linked;
    const auto existing = co_await walker_.call(Stat{entry.destination, Groups::none, /*follow=*/false});
    if (!existing) co_return std::unexpected(existing.error());
    if (existing->attributes.inode != inode) co_return make_conflict();
    co_return EmptyReply{};
  }

  Task<std::optional<InodeId>> import_inode(SourceEntry& entry) {
    if (!S_ISLNK(entry.status.st_mode)) load_xattrs(entry);
    const Result<DestinationInode> destination = co_await find_or_create_inode(entry);
    if (!check_result(entry, destination)) co_return std::nullopt;
    const auto [inode, work] = *destination;
    const struct stat& status = entry.status;
    const bool has_contents = S_ISREG(status.st_mode) && status.st_size != 0;
    if (S_ISDIR(status.st_mode)) co_await import_children(entry, inode);
    bool is_complete = true;
    if (has_contents && work == RemainingWork::size) {
      // The file must have contents from now on, so reads fail until they are copied.
      const SetSize request{
          .location = inode, .size = static_cast<std::uint64_t>(status.st_size), .is_written = true};
      is_complete = check_result(entry, co_await walker_.call(request));
    }
    const bool has_size = is_complete;
    if (work <= RemainingWork::attributes && !co_await copy_attributes(entry, inode)) is_complete = false;
    // The mtime tells a resumed import that the metadata is complete.
    if (work <= RemainingWork::times && is_complete) {
      const SetTimes times{inode, convert_time(status.st_atim), convert_time(status.st_mtim), false};
      check_result(entry, co_await walker_.call(times));
    }
    if (has_contents && has_size && options_.copier != nullptr)
      check_result(entry, co_await options_.copier->copy_contents(entry.path, status, inode));
    walker_.count_entry();
    co_return inode;
  }

  /// Replaces the ACLs of `entry` with a mode that grants no more than they do.
  void load_xattrs(SourceEntry& entry) {
    Result<std::vector<Xattr>> xattrs = read_xattrs(entry.path);
    if (!check_result(entry, xattrs)) {
      entry.status.st_mode &= ~static_cast<mode_t>(S_IRWXG | S_IRWXO);
      return;
    }
    for (const Xattr& xattr : *xattrs) entry.status.st_mode = restrict_mode(entry.status.st_mode, xattr);
    if (std::ranges::any_of(*xattrs, is_extended_acl)) {
      walker_.report_error(entry.path.native(),
                           {.status = Status::not_supported,
                            .message = fmt::format("ACLs are not imported; the mode is {:04o}",
                                                   entry.status.st_mode & 07777U)});
    }
    std::erase_if(*xattrs, is_acl);
    entry.xattrs = std::move(*xattrs);
  }

  Task<Result<DestinationInode>> find_or_create_inode(const SourceEntry& entry) {
    if (const auto existing = existing_inodes_.find(get_source_id(entry));
        existing != existing_inodes_.end()) {
      const Result<EmptyReply> linked = co_await add_link(entry, existing->second);
      if (!linked) co_return std::unexpected(linked.error());
      co_return co_await find_inode(entry, existing->second);
    }
    const Result<InodeReply> created = co_await create_inode(entry);
    if (created) co_return DestinationInode{created->inode};
    if (!is_resumable(created.error())) co_return std::unexpected(created.error());
    co_return co_await find_inode(entry, entry.destination);
  }

  Task<Result<DestinationInode>> find_inode(const SourceEntry& entry, Location location) {
    const auto existing = co_await walker_.call(Stat{std::move(location), Groups::all, /*follow=*/false});
    if (!existing) co_return std::unexpected(existing.error());
    const Result<RemainingWork> work = find_remaining_work(entry.status, existing->attributes);
    if (!work) co_return std::unexpected(work.error());
    co_return DestinationInode{existing->attributes.inode, *work};
  }

  Task<Result<InodeReply>> create_inode(const SourceEntry& entry) {
    const mode_t mode = entry.status.st_mode;
    if (S_ISDIR(mode)) co_return co_await walker_.call(Mkdir{entry.destination, initial_directory_mode});
    if (!S_ISLNK(mode)) {
      co_return co_await walker_.call(Create{.location = entry.destination,
                                             .mode = get_initial_file_mode(entry.status),
                                             .type = get_file_type(mode),
                                             .device_number = entry.status.st_rdev});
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

  /// Copies the xattrs, the owner and the mode. Returns false if a call timed out.
  Task<bool> copy_attributes(const SourceEntry& entry, InodeId inode) {
    bool has_timeout = false;
    const auto check_reply = [&](const Result<EmptyReply>& reply) {
      if (!reply && (reply.error().status == Status::retry || reply.error().status == Status::unknown))
        has_timeout = true;
      return check_result(entry, reply);
    };
    for (const Xattr& xattr : entry.xattrs)
      check_reply(co_await walker_.call(SetXattr{inode, xattr.name, xattr.value}));
    const struct stat& status = entry.status;
    const bool has_owner =
        check_reply(co_await walker_.call(Chown{inode, status.st_uid, status.st_gid, false}));
    if (has_timeout) co_return false;
    // The mode follows the owner, because chown clears set-id bits. They must not apply to the caller's ids.
    const std::uint32_t mode = status.st_mode & (has_owner ? 07777U : 01777U);
    if (S_ISDIR(status.st_mode) || (!S_ISLNK(status.st_mode) && mode != get_initial_file_mode(status)))
      check_reply(co_await walker_.call(Chmod{inode, mode}));
    co_return !has_timeout;
  }

  TreeWalker& walker_;
  const ImportOptions& options_;
  std::map<SourceId, LinkedInode> linked_inodes_;
  std::map<SourceId, InodeId> existing_inodes_;
};

}  // namespace

Task<> import_tree(TreeWalker& walker, ImportOptions options) {
  Importer importer{walker, options};
  co_await importer.import_root();
}

}  // namespace fieldlock::cli
