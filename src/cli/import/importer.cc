#include "cli/import/importer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "cli/import/acl.h"
#include "cli/import/import_state.h"
#include "cli/import/resume_checks.h"
#include "cli/import/source_tree.h"
#include "common/protocol/type_bits.h"
#include "fieldlock/limits.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

struct SourceEntry {
  fs::path path;  ///< For messages and the source tag. It is never opened.
  Location destination;
  SourceEntry* parent = nullptr;  ///< Null for the root.
  SourceInode source;
  std::optional<Error> open_error;
  struct stat status{};                      ///< The mode grants no more than the ACL.
  std::optional<std::vector<Xattr>> xattrs;  ///< Absent if they are unreadable.
  RemainingWork work = RemainingWork::none;
  /// A call for this entry, or for one below it, timed out. So would a new marker, and the ancestors stay
  /// incomplete instead.
  bool is_interrupted = false;
  bool is_renamed = false;  ///< The existing copy, or one of its ancestors below the root.
  /// Another user began the import, and the mode of the source or of an ancestor may deny that user access.
  bool is_hidden_from_importer = false;

  [[nodiscard]] bool is_in_incomplete_directory() const {
    return parent != nullptr && parent->work == RemainingWork::all;
  }
};

/// Each concurrent walk keeps a descriptor for each level of its depth.
std::size_t get_max_directory_task_count() { return static_cast<std::size_t>(::sysconf(_SC_OPEN_MAX)) / 128; }

bool has_several_names(const SourceEntry& entry) {
  return !S_ISDIR(entry.status.st_mode) && entry.status.st_nlink != 1;
}

bool are_within_limits(const std::vector<Xattr>& xattrs) {
  std::size_t byte_count = 0;
  for (const Xattr& xattr : xattrs) byte_count += xattr.name.size() + xattr.value.size();
  return xattrs.size() <= max_xattr_count && byte_count <= max_xattr_total_bytes;
}

struct DestinationInode {
  InodeId inode{};
  std::optional<Attributes> existing;  ///< Absent if this run has created it.
};

std::unexpected<Error> make_conflict(
    std::string message = "the destination differs from the source, and is kept") {
  return std::unexpected(Error{.status = Status::exists, .message = std::move(message)});
}

class Importer {
 public:
  /// `root` is the destination, as a directory's handle and a name.
  Importer(TreeWalker& walker, const ImportOptions& options, const Location& root)
      : walker_(walker), options_(options), root_(root), state_(walker, root) {}

  Task<> import_root() {
    const auto make_root = [&] {
      return open_entry({.path = options_.source_directory, .destination = root_});
    };
    SourceEntry root = make_root();
    if (!check_result(root, co_await begin_import())) co_return;
    // An absent name may be a link to an inode that the interrupted import created under a later name.
    if (options_.is_resumed) co_await find_linked_inodes(make_root());
    if (is_link_search_incomplete_) co_return;
    if (options_.is_resumed && options_.copier != nullptr) co_await count_versions(make_root());
    co_await import_entry(make_root());
    if (state_.get_marker_count() == 0) {
      check_result(root, co_await state_.remove_state());
    } else if (walker_.get_failure_count() == 0) {
      check_result(
          root,
          Result<void>{make_conflict(fmt::format(
              "the source no longer has {} incomplete entries; to accept that, remove {} beside the copy",
              state_.get_marker_count(), state_.get_directory_name()))});
    }
  }

 private:
  /// An inode with several names. The first name imports it, and the others wait for that.
  struct LinkedInode {
    std::optional<InodeId> inode;
    RemainingWork work = RemainingWork::all;  ///< The least of its existing names.
    bool is_imported = false;
    bool is_being_imported = false;
    bool is_interrupted = false;
    std::vector<std::int64_t> source_tags;  ///< Of all its names, in a resumed import.
    std::vector<std::coroutine_handle<>> waiters;
  };

  struct CreationAwaiter : std::suspend_always {
    LinkedInode* linked = nullptr;
    void await_suspend(std::coroutine_handle<> waiter) const { linked->waiters.push_back(waiter); }
  };

  template <class Value>
  bool check_result(SourceEntry& entry, const Result<Value>& result) {
    if (result) return true;
    const Status status = result.error().status;
    entry.is_interrupted |= status == Status::retry || status == Status::unknown;
    walker_.report_error(entry.path.native(), result.error());
    return false;
  }

  Task<Result<StatReply>> stat_destination(Location location) {
    return walker_.call(Stat{std::move(location), Groups::all, /*follow=*/false});
  }

  Task<Result<void>> begin_import() {
    const Result<StatReply> existing = co_await stat_destination(root_);
    if (existing && !options_.is_resumed) co_return std::unexpected(Error{.status = Status::exists});
    if (!existing && existing.error().status != Status::not_found)
      co_return std::unexpected(existing.error());
    const Result<void> loaded = co_await state_.load_markers();
    if (existing) root_inode_ = existing->attributes.inode;
    if (loaded && existing && !state_.is_trusted(walker_.get_effective_uid(), existing->attributes)) {
      co_return make_conflict(
          fmt::format("uid {} made {} after the copy; remove that directory, or resume as that user",
                      state_.get_owner_uid().value_or(0), state_.get_directory_name()));
    }
    if (existing && existing->attributes.type == FileType::directory)
      may_lack_markers_ = state_.get_marker_count() == 0 && is_renamed_directory(existing->attributes);
    if (!loaded || existing) co_return loaded;
    // Any markers belong to a copy that was removed.
    if (const Result<void> removed = co_await state_.remove_state(); !removed) co_return removed;
    co_return co_await state_.set_remaining_work(root_, RemainingWork::all);
  }

  [[nodiscard]] SourceEntry open_entry(SourceEntry entry) const {
    Result<SourceInode> source =
        entry.parent == nullptr
            ? SourceInode::open(AT_FDCWD, entry.path)
            : SourceInode::open(entry.parent->source.get_descriptor(), entry.destination.path);
    if (!source) {
      entry.open_error = source.error();
      return entry;
    }
    entry.source = std::move(*source);
    entry.status = entry.source.get_status();
    return entry;
  }

  void load_remaining_work(SourceEntry& entry) const {
    entry.work = entry.is_in_incomplete_directory() ? RemainingWork::all
                                                    : state_.get_remaining_work(entry.destination);
  }

  Task<> visit_children(SourceEntry& parent, InodeId directory, const std::vector<std::string>& names,
                        Task<> (Importer::*visit)(SourceEntry)) {
    TreeWalker::TaskGroup children{walker_};
    for (const std::string& name : names) {
      SourceEntry child =
          open_entry({.path = parent.path / name, .destination = {directory, name}, .parent = &parent});
      const bool is_directory = S_ISDIR(child.status.st_mode);
      Task<> task = (this->*visit)(std::move(child));
      if (!is_directory) {
        co_await children.start_task(std::move(task));
      } else if (directory_task_count_ < max_directory_task_count_) {
        co_await children.start_task(run_directory_task(std::move(task)));
      } else {
        co_await task;
      }
    }
    co_await children.wait_for_tasks();
  }

  Task<> run_directory_task(Task<> task) {
    ++directory_task_count_;
    co_await task;
    --directory_task_count_;
  }

  Task<> import_entry(SourceEntry entry) {
    load_remaining_work(entry);
    if (entry.open_error) {
      walker_.report_error(entry.path.native(), *entry.open_error);
      // A name that has left the source needs no marker.
      if (entry.open_error->status == Status::not_found) co_return;
    } else if (has_several_names(entry)) {
      co_await import_hard_link(entry);
    } else {
      co_await import_inode(entry);
    }
    if (!entry.is_interrupted &&
        check_result(entry, co_await state_.set_remaining_work(entry.destination, entry.work)))
      co_return;
    if (entry.is_in_incomplete_directory()) entry.parent->is_interrupted = true;
  }

  LinkedInode& get_linked_inode(const SourceEntry& entry) {
    SourceIdentity identity = entry.source.read_identity();
    return linked_inodes_[handles_by_ctime_.try_emplace(std::move(identity.with_ctime), identity.with_handle)
                              .first->second];
  }

  Task<> import_hard_link(SourceEntry& entry) {
    LinkedInode& linked = get_linked_inode(entry);
    while (linked.is_being_imported) co_await CreationAwaiter{.linked = &linked};
    if (!linked.inode && linked.is_interrupted) {
      check_result(entry, Result<void>{std::unexpect,
                                       Error{.status = Status::retry,
                                             .message = "the creation of another link was interrupted"}});
      co_return;
    }
    if (linked.is_imported) {
      if (!check_result(entry, co_await add_link(entry, *linked.inode))) co_return;
      entry.work = std::max(entry.work, linked.work);
      entry.is_interrupted = linked.is_interrupted;
      walker_.count_entry();
      co_return;
    }
    linked.is_being_imported = true;
    if (!linked.inode || check_result(entry, co_await add_link(entry, *linked.inode))) {
      entry.work = std::max(entry.work, linked.work);
      if (const std::optional<InodeId> inode = co_await import_inode(entry)) linked.inode = inode;
      linked.is_imported = linked.inode.has_value();
      linked.is_interrupted = entry.is_interrupted;
      if (linked.is_imported) linked.work = entry.work;
    }
    linked.is_being_imported = false;
    for (const auto waiter : std::exchange(linked.waiters, {})) waiter.resume();
  }

  /// Ignores lasting errors, which the import then meets again.
  Task<> find_linked_inodes(SourceEntry entry) {
    if (entry.open_error) co_return;
    load_remaining_work(entry);
    const bool is_directory = S_ISDIR(entry.status.st_mode);
    if (!is_directory && !has_several_names(entry)) co_return;
    if (!is_directory) get_linked_inode(entry).source_tags.push_back(get_source_tag(entry));
    const Result<StatReply> existing = co_await stat_destination(entry.destination);
    if (!existing && existing.error().status == Status::retry)
      is_link_search_incomplete_ = !check_result(entry, existing);
    if (!existing || (entry.status.st_mode & S_IFMT) != get_type_bits(existing->attributes.type)) co_return;
    const Attributes& attributes = existing->attributes;
    if (!is_directory) {
      if (!is_size_resumable(entry, attributes)) co_return;
      LinkedInode& linked = get_linked_inode(entry);
      linked.inode = attributes.inode;
      linked.work = std::max(linked.work, entry.work);
      co_return;
    }
    if (const Result<std::vector<std::string>> names = entry.source.read_names())
      co_await visit_children(entry, attributes.inode, *names, &Importer::find_linked_inodes);
  }

  static std::size_t hash_version(const struct stat& status) {
    return absl::HashOf(status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  }

  Task<> count_versions(SourceEntry entry) {
    if (entry.open_error) co_return;
    if (has_contents(entry)) {
      const auto [position, is_new] = is_version_repeated_.try_emplace(hash_version(entry.status), false);
      position->second = !is_new;
    } else if (S_ISDIR(entry.status.st_mode)) {
      if (const Result<std::vector<std::string>> names = entry.source.read_names())
        co_await visit_children(entry, InodeId{}, *names, &Importer::count_versions);
    }
  }

  /// Returns the inode at the destination of `entry`. If the entry may be absent, `create` is run first.
  Task<Result<DestinationInode>> find_or_create_name(const SourceEntry& entry,
                                                     Task<Result<InodeReply>> create) {
    if (entry.work == RemainingWork::all) {
      const Result<InodeReply> created = co_await create;
      if (created) co_return DestinationInode{created->inode};
      if (!options_.is_resumed || created.error().status != Status::exists)
        co_return std::unexpected(created.error());
    }
    const Result<StatReply> existing = co_await stat_destination(entry.destination);
    if (existing) co_return DestinationInode{existing->attributes.inode, existing->attributes};
    Error error = existing.error();
    if (error.status == Status::not_found)
      error.message =
          "the name was removed from the copy, or added to the source, after its directory was complete";
    co_return std::unexpected(error);
  }

  Task<Result<InodeReply>> create_link(const SourceEntry& entry, InodeId inode) {
    const Result<EmptyReply> linked = co_await walker_.call(Link{inode, entry.destination});
    if (!linked) co_return std::unexpected(linked.error());
    co_return InodeReply{inode};
  }

  Task<Result<void>> add_link(const SourceEntry& entry, InodeId inode) {
    const Result<DestinationInode> destination =
        co_await find_or_create_name(entry, create_link(entry, inode));
    if (!destination) co_return std::unexpected(destination.error());
    if (destination->inode != inode) co_return make_conflict();
    co_return {};
  }

  Task<Result<InodeReply>> create_inode(const SourceEntry& entry) {
    const mode_t mode = entry.status.st_mode;
    if (S_ISDIR(mode))
      co_return co_await walker_.call(Mkdir{entry.destination, get_initial_mode(entry.status)});
    if (!S_ISLNK(mode)) {
      co_return co_await walker_.call(Create{.location = entry.destination,
                                             .mode = get_initial_mode(entry.status),
                                             .type = get_file_type(mode),
                                             .device_number = entry.status.st_rdev});
    }
    const Result<std::string> target = entry.source.read_link_target();
    if (!target) co_return std::unexpected(target.error());
    co_return co_await walker_.call(Symlink{entry.destination, *target});
  }

  /// Advances entry.work with each step that succeeds.
  Task<std::optional<InodeId>> import_inode(SourceEntry& entry) {
    load_xattrs(entry);
    entry.is_hidden_from_importer = is_hidden_from_importer(entry);
    const Result<DestinationInode> destination = co_await find_or_create_name(entry, create_inode(entry));
    if (!check_result(entry, destination)) co_return std::nullopt;
    if (destination->existing &&
        !check_result(entry, co_await check_existing_inode(entry, *destination->existing)))
      co_return std::nullopt;
    if (entry.parent == nullptr) root_inode_ = destination->inode;
    entry.is_renamed = entry.parent != nullptr && destination->existing &&
                       (entry.parent->is_renamed || is_renamed(entry.status, *destination->existing));
    const bool is_directory = S_ISDIR(entry.status.st_mode);
    if (is_directory ? co_await fill_directory(entry, *destination)
                     : co_await copy_size(entry, *destination)) {
      entry.work = std::max(entry.work, RemainingWork::ownership);
      co_await copy_attributes(entry, *destination);
      // The contents follow the mtime, which tells a resumed import which version of the source they have.
      if (has_contents(entry) && options_.copier != nullptr) {
        const Result<void> copied = co_await copy_contents(entry, *destination);
        if (!copied) walker_.report_error(entry.path.native(), copied.error());
      }
    }
    walker_.count_entry();
    co_return destination->inode;
  }

  [[nodiscard]] std::int64_t get_source_tag(const SourceEntry& entry) const {
    return make_source_tag(entry.path, options_.source_directory, root_inode_);
  }

  bool may_have_other_source(const SourceEntry& entry, const Attributes& existing) {
    const std::int64_t recorded_tag = existing.size->recovery.content_mtime_ns;
    // Release 0.3 and earlier recorded none.
    if (recorded_tag == 0) return entry.is_renamed && is_version_repeated_[hash_version(entry.status)];
    const auto is_match = [&](std::int64_t tag) { return matches_source_tag(recorded_tag, tag); };
    // The source's link count may have changed since the import.
    const std::int64_t path_tag = get_source_tag(entry);
    return !is_match(path_tag) && !is_match(make_linked_source_tag(path_tag, entry.status)) &&
           !(has_several_names(entry) && std::ranges::any_of(get_linked_inode(entry).source_tags, is_match));
  }

  Task<Result<void>> copy_contents(const SourceEntry& entry, const DestinationInode& destination) {
    if (destination.existing && may_have_other_source(entry, *destination.existing)) {
      co_return require_contents(destination.inode,
                                 "the copy lacks contents, and may have another source: it or a directory "
                                 "above it was renamed or linked");
    }
    co_return co_await options_.copier->copy_contents(entry.source.get_descriptor_path(), entry.status,
                                                      destination.inode);
  }

  [[nodiscard]] Result<void> require_contents(InodeId inode, std::string message) const {
    const Result<bool> is_present = options_.copier->has_contents(inode);
    if (!is_present) return std::unexpected(is_present.error());
    if (!*is_present) return make_conflict(std::move(message));
    return {};
  }

  /// Reports the files at or below `entry`, which has no source, that still lack their contents.
  Task<> check_unmatched_entry(TreeEntry entry) {
    Result<void> result;
    if (entry.is_directory()) {
      result = co_await walker_.visit_children(
          entry, Groups::size, [this](TreeEntry child) { return check_unmatched_entry(std::move(child)); });
    } else if (needs_imported_contents(entry.attributes)) {
      result =
          require_contents(entry.attributes.inode, "the copy lacks contents, and the source lacks this name");
    }
    if (!result) walker_.report_entry_error(entry, result.error());
  }

  static bool has_source_attributes(const SourceEntry& entry, const Attributes& existing) {
    return has_source_ownership(entry.status, *existing.ownership) &&
           (!entry.xattrs || entry.xattrs->empty() || existing.xattr->xattr_count >= entry.xattrs->size());
  }

  static bool has_contents(const SourceEntry& entry) {
    return S_ISREG(entry.status.st_mode) && entry.status.st_size != 0;
  }

  /// Replaces the ACLs of `entry` with a mode that grants no more than they do.
  void load_xattrs(SourceEntry& entry) {
    Result<std::vector<Xattr>> xattrs =
        S_ISLNK(entry.status.st_mode) ? std::vector<Xattr>{} : entry.source.read_xattrs();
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

  [[nodiscard]] std::array<std::uint32_t, 2> get_importer_uids() const {
    return {options_.uid, state_.get_owner_uid().value_or(options_.uid)};
  }

  /// In a complete directory, another user can have taken a name that the import failed to create.
  [[nodiscard]] bool is_own_inode(const SourceEntry& entry, const Attributes& existing) const {
    return entry.is_in_incomplete_directory() ||
           std::ranges::count(get_importer_uids(), existing.ownership->uid) != 0;
  }

  [[nodiscard]] bool is_size_resumable(const SourceEntry& entry, const Attributes& existing) const {
    return (has_source_size(entry.status, existing) && has_source_mtime(entry.status, existing)) ||
           (entry.work == RemainingWork::all && is_own_inode(entry, existing) &&
            has_initial_times(entry.status, existing));
  }

  [[nodiscard]] bool is_hidden_from_importer(const SourceEntry& entry) const {
    const std::uint32_t importer_uid = state_.get_owner_uid().value_or(0);
    if (importer_uid == 0 || importer_uid == walker_.get_effective_uid()) return false;
    const mode_t access_bit = S_ISDIR(entry.status.st_mode) ? S_IXOTH : S_IROTH;
    return (entry.parent != nullptr && entry.parent->is_hidden_from_importer) ||
           (entry.status.st_uid != importer_uid && (entry.status.st_mode & access_bit) == 0);
  }

  /// Fails unless `existing` is a copy of the source's present version, complete or not.
  Task<Result<void>> check_existing_inode(const SourceEntry& entry, const Attributes& existing) {
    if ((entry.status.st_mode & S_IFMT) != get_type_bits(existing.type)) co_return make_conflict();
    // That user may have made both the entry and its marker, and could read whatever is added to it.
    if (entry.work == RemainingWork::all && entry.is_hidden_from_importer &&
        existing.ownership->uid == state_.get_owner_uid()) {
      co_return make_conflict(fmt::format(
          "uid {} owns the incomplete copy, but may lack access to the source; remove the copy, or "
          "take it with `chown -R`, and resume",
          existing.ownership->uid));
    }
    if (existing.type == FileType::directory) {
      if (entry.work == RemainingWork::all && !is_own_inode(entry, existing)) co_return make_conflict();
      const bool is_accessible = (existing.ownership->mode & (S_IRWXG | S_IRWXO)) != 0;
      if (entry.work == RemainingWork::all && !entry.is_in_incomplete_directory() && is_accessible)
        co_return make_conflict("the incomplete copy no longer has mode 700, so users may have changed it");
      co_return {};
    }
    if (!is_size_resumable(entry, existing)) co_return make_conflict();
    if (existing.type != FileType::symlink) co_return {};
    const Result<ReadlinkReply> link = co_await walker_.call(Readlink{existing.inode});
    if (!link) co_return std::unexpected(link.error());
    if (link->target != entry.source.read_link_target()) co_return make_conflict();
    co_return {};
  }

  Task<bool> copy_times(SourceEntry& entry, InodeId inode) {
    const struct stat& status = entry.status;
    if (!is_time_representable(status.st_atim) || !is_time_representable(status.st_mtim)) {
      walker_.report_error(
          entry.path.native(),
          {.status = Status::not_supported,
           .message = "a time outside the years 1678 to 2262 is replaced with the nearest one"});
    }
    co_return check_result(entry, co_await walker_.call(SetTimes{inode, convert_time(status.st_atim),
                                                                 convert_time(status.st_mtim), false}));
  }

  /// Copies the size and the times of a non-directory. Returns whether it has them.
  Task<bool> copy_size(SourceEntry& entry, const DestinationInode& destination) {
    if (destination.existing && has_source_mtime(entry.status, *destination.existing)) co_return true;
    const std::int64_t path_tag = get_source_tag(entry);
    const std::int64_t tag =
        has_several_names(entry) ? make_linked_source_tag(path_tag, entry.status) : path_tag;
    // The file must have contents from now on, so reads fail until they are copied. An acquisition without a
    // writer takes no lock, stores the tag, and fails unless the file is still new.
    const SetSize request{.location = destination.inode,
                          .size = static_cast<std::uint64_t>(entry.status.st_size),
                          .is_written = true,
                          .step = write_lock::Acquire{.should_truncate = true, .content_mtime_ns = tag}};
    const bool has_size = !has_contents(entry) ||
                          (destination.existing && has_source_size(entry.status, *destination.existing));
    if (!has_size && !check_result(entry, co_await walker_.call(request))) co_return false;
    co_return co_await copy_times(entry, destination.inode);
  }

  /// An entry that the source now lacks, as below an unmounted file system, may be incomplete. So its
  /// directory stays so. In a complete directory, it may still lack contents.
  Task<> check_extra_names(SourceEntry& entry, const Attributes& existing,
                           const std::vector<std::string>& names) {
    const std::set<std::string_view> source_names{names.begin(), names.end()};
    const auto check_name = [&](TreeEntry child) -> Task<> {
      if (source_names.contains(child.location.path)) co_return;
      if (entry.work != RemainingWork::all) {
        if (co_await walker_.refresh_entry(child, Groups::size))
          co_await check_unmatched_entry(std::move(child));
        co_return;
      }
      entry.is_interrupted = true;
      walker_.report_error(
          (entry.path / child.location.path).native(),
          {.status = Status::not_found,
           .message = "its copy may be incomplete; restore it, or remove the copy, and resume"});
    };
    const TreeEntry directory{.location = entry.path.native(), .attributes = existing};
    if (!check_result(entry, co_await walker_.visit_children(directory, Groups::none, check_name)))
      entry.is_interrupted = true;
  }

  /// Copies the entries and the times of a directory. Returns whether other users may now enter it.
  Task<bool> fill_directory(SourceEntry& entry, const DestinationInode& destination) {
    const Result<std::vector<std::string>> names = entry.source.read_names();
    if (!check_result(entry, names)) co_return false;
    // A complete directory keeps the times of a user's change.
    const bool needs_times =
        entry.work == RemainingWork::all ||
        (state_.has_markers_in(destination.inode) && has_source_mtime(entry.status, *destination.existing));
    if (destination.existing && (entry.work == RemainingWork::all || options_.copier != nullptr))
      co_await check_extra_names(entry, *destination.existing, *names);
    co_await visit_children(entry, destination.inode, *names, &Importer::import_entry);
    if (entry.is_interrupted || (needs_times && !co_await copy_times(entry, destination.inode)))
      co_return false;
    if (state_.get_remaining_work(entry.destination) != RemainingWork::all) co_return true;
    co_return check_result(entry,
                           co_await state_.set_remaining_work(entry.destination, RemainingWork::ownership));
  }

  /// Copies the xattrs, the owner and the mode. An entry whose ACL is unreadable stays the caller's.
  Task<> copy_attributes(SourceEntry& entry, const DestinationInode& destination) {
    if (entry.work == RemainingWork::none && may_lack_markers_ &&
        !has_source_attributes(entry, *destination.existing)) {
      check_result(entry,
                   Result<void>{make_conflict("the owner, mode or xattrs differ, and the copy was renamed; "
                                              "if its import had errors, resume under its old name")});
    }
    if (entry.work == RemainingWork::none || !entry.xattrs) co_return;
    const Status xattr_status = co_await copy_xattrs(entry, destination);
    // The final mode may forbid a resumed import to add the xattrs for which the disks had no space.
    const bool is_disk_full = xattr_status == Status::no_space && are_within_limits(*entry.xattrs);
    if (entry.is_interrupted || is_disk_full ||
        (entry.work < RemainingWork::xattrs && !co_await copy_ownership(entry, destination)))
      co_return;
    entry.work = xattr_status == Status::ok ? RemainingWork::none : RemainingWork::xattrs;
  }

  /// Status::no_space precedes other errors in the result.
  Task<Status> copy_xattrs(SourceEntry& entry, const DestinationInode& destination) {
    // The final mode may forbid even the attempt to set an existing xattr.
    Result<ListXattrReply> existing;
    if (destination.existing && !entry.xattrs->empty())
      existing = co_await walker_.call(ListXattr{destination.inode});
    if (!check_result(entry, existing)) co_return existing.error().status;
    Status status = Status::ok;
    for (const Xattr& xattr : *entry.xattrs) {
      if (std::ranges::count(existing->names, xattr.name) != 0) continue;
      const Result<EmptyReply> reply =
          co_await walker_.call(SetXattr{destination.inode, xattr.name, xattr.value, XattrCondition::create});
      if (reply || reply.error().status == Status::exists) continue;
      check_result(entry, reply);
      if (status != Status::no_space) status = reply.error().status;
    }
    co_return status;
  }

  Task<bool> copy_ownership(SourceEntry& entry, const DestinationInode& destination) {
    const struct stat& status = entry.status;
    if (destination.existing) {
      const OwnershipGroup& ownership = *destination.existing->ownership;
      if (has_source_ownership(status, ownership)) co_return true;
      const bool is_mode_changed = entry.work == RemainingWork::owner && !S_ISLNK(status.st_mode) &&
                                   (ownership.mode & 01777U) != (status.st_mode & 01777U);
      if (is_mode_changed || !is_intermediate_ownership(status, ownership, get_importer_uids()))
        co_return check_result(entry, Result<void>{make_conflict()});
    }
    const bool has_owner = check_result(
        entry, co_await walker_.call(Chown{destination.inode, status.st_uid, status.st_gid, false}));
    if (entry.is_interrupted) co_return false;
    // The mode follows the owner, because chown clears set-id bits. They must not apply to the caller's ids.
    const std::uint32_t mode = status.st_mode & (has_owner ? 07777U : 01777U);
    const bool has_mode = S_ISLNK(status.st_mode) || (!destination.existing && !S_ISDIR(status.st_mode) &&
                                                      mode == get_initial_mode(status));
    if (!has_mode && !check_result(entry, co_await walker_.call(Chmod{destination.inode, mode})))
      co_return false;
    entry.work = RemainingWork::owner;
    co_return has_owner;
  }

  TreeWalker& walker_;
  const ImportOptions& options_;
  Location root_;
  InodeId root_inode_{};
  ImportState state_;
  std::size_t max_directory_task_count_ = get_max_directory_task_count();
  std::size_t directory_task_count_ = 0;
  std::map<std::string, LinkedInode> linked_inodes_;  ///< By SourceIdentity::with_handle.
  std::map<std::string, std::string> handles_by_ctime_;
  /// By hash_version: whether several files of the source have that size and mtime.
  absl::flat_hash_map<std::size_t, bool> is_version_repeated_;
  /// The root was renamed, and has no markers under its present name.
  bool may_lack_markers_ = false;
  /// Going on could create a second inode for a file with several names.
  bool is_link_search_incomplete_ = false;
};

}  // namespace

Task<> import_tree(TreeWalker& walker, ImportOptions options) {
  fs::path destination = options.destination.path;
  if (!destination.has_filename()) destination = destination.parent_path();
  const Result<TreeEntry> parent =
      co_await walker.find_operand(destination.parent_path(), Groups::none, /*follow=*/true);
  if (!parent) co_return walker.report_error(options.destination.path, parent.error());
  Importer importer{walker, options, {parent->attributes.inode, destination.filename()}};
  co_await importer.import_root();
}

}  // namespace fieldlock::cli
