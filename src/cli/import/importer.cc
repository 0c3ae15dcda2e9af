// An import creates each inode private and pending, with the tag of its source. FinishImport then gives it
// all its attributes in one step. A directory is finished once it has all its names, so a resume adds names
// only to pending directories, and changes only pending inodes.

#include "cli/import/importer.h"

#include <fcntl.h>
#include <unistd.h>

#include <map>
#include <set>
#include <utility>

#include "cli/import/imported_attributes.h"
#include "common/protocol/attribute_rules.h"
#include "common/protocol/type_bits.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

struct SourceEntry {
  fs::path path;  ///< For messages. It is never opened.
  Location destination;
  SourceEntry* parent = nullptr;  ///< Null for the root.
  SourceInode source;
  std::optional<Error> open_error;
  bool is_pending = false;   ///< Its copy awaits FinishImport by this run.
  bool lacks_names = false;  ///< Of a directory, which then stays pending.
  /// A call for this entry, or for one below it, timed out or found the disks full. Its ancestors stay
  /// pending.
  bool is_interrupted = false;

  [[nodiscard]] const struct stat& get_status() const { return source.get_status(); }
  [[nodiscard]] FileType get_type() const { return get_file_type(get_status().st_mode); }
  [[nodiscard]] bool has_several_names() const {
    return get_type() != FileType::directory && get_status().st_nlink != 1;
  }
  [[nodiscard]] bool has_contents() const {
    return get_type() == FileType::file && get_status().st_size != 0;
  }
};

/// Each concurrent walk keeps a descriptor for each level of its depth.
std::size_t get_max_directory_task_count() { return static_cast<std::size_t>(::sysconf(_SC_OPEN_MAX)) / 128; }

struct DestinationInode {
  InodeId inode{};
  std::optional<Attributes> existing;  ///< Absent if this run has created it.
};

std::unexpected<Error> make_conflict(
    std::string message = "the destination differs from the source, and is kept") {
  return std::unexpected(Error{.status = Status::exists, .message = std::move(message)});
}

std::optional<ImportRecord> find_import_record(const Attributes& attributes) {
  const auto& extension = attributes.ownership->extension;
  return extension ? extension->import_record : std::nullopt;
}

bool is_pending(const Attributes& attributes) {
  const std::optional<ImportRecord> record = find_import_record(attributes);
  return record && record->is_pending;
}

/// Returns whether `existing` was imported into a cluster without a content store, and not written since.
bool is_imported_without_store(const Attributes& existing) {
  return existing.type == FileType::file && existing.size->written_size != 0;
}

class Importer {
 public:
  /// `root` is the destination, as a directory's handle and a name.
  Importer(TreeWalker& walker, const ImportOptions& options, Location root)
      : walker_(walker), options_(options), root_(std::move(root)) {}

  Task<> import_root() {
    const auto make_root = [&] {
      return open_entry({.path = options_.source_directory, .destination = root_});
    };
    // An absent name may be a link to an inode that the interrupted import created under a later name.
    if (options_.is_resumed) co_await find_linked_inodes(make_root());
    if (!is_link_search_incomplete_) co_await import_entry(make_root());
  }

 private:
  /// An inode with several names. The first name imports it, and the others wait for that.
  struct LinkedInode {
    std::optional<InodeId> inode;
    bool is_imported = false;
    bool is_being_imported = false;
    bool is_interrupted = false;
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
    entry.is_interrupted |=
        status == Status::retry || status == Status::unknown || status == Status::no_space;
    walker_.report_error(entry.path.native(), result.error());
    return false;
  }

  Task<Result<StatReply>> stat_destination(Location location) {
    return walker_.call(Stat{std::move(location), Groups::all, /*follow=*/false});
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
    return entry;
  }

  Task<> visit_children(SourceEntry& parent, InodeId directory, const std::vector<std::string>& names,
                        Task<> (Importer::*visit)(SourceEntry)) {
    TreeWalker::TaskGroup children{walker_};
    for (const std::string& name : names) {
      SourceEntry child =
          open_entry({.path = parent.path / name, .destination = {directory, name}, .parent = &parent});
      const bool is_directory = S_ISDIR(child.get_status().st_mode);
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
    bool has_name = false;
    if (entry.open_error) {
      walker_.report_error(entry.path.native(), *entry.open_error);
      // The directory does not lack a name that has left the source.
      if (entry.open_error->status == Status::not_found) co_return;
    } else if (entry.has_several_names()) {
      has_name = co_await import_hard_link(entry);
    } else {
      has_name = (co_await import_inode(entry)).has_value();
    }
    if (entry.parent == nullptr) co_return;
    entry.parent->lacks_names |= !has_name;
    entry.parent->is_interrupted |= entry.is_interrupted;
  }

  LinkedInode& get_linked_inode(const SourceEntry& entry) {
    SourceIdentity identity = entry.source.read_identity();
    return linked_inodes_[handles_by_ctime_.try_emplace(std::move(identity.with_ctime), identity.with_handle)
                              .first->second];
  }

  /// Returns whether the copy has the name.
  Task<bool> import_hard_link(SourceEntry& entry) {
    LinkedInode& linked = get_linked_inode(entry);
    while (linked.is_being_imported) co_await CreationAwaiter{.linked = &linked};
    if (!linked.inode && linked.is_interrupted) {
      co_return check_result(
          entry,
          Result<void>{std::unexpect, Error{.status = Status::retry,
                                            .message = "the creation of another link was interrupted"}});
    }
    if (linked.is_imported) {
      if (!check_result(entry, co_await add_link(entry, *linked.inode))) co_return false;
      entry.is_interrupted = linked.is_interrupted;
      walker_.count_entry();
      co_return true;
    }
    linked.is_being_imported = true;
    if (!linked.inode || check_result(entry, co_await add_link(entry, *linked.inode))) {
      const std::optional<InodeId> inode = co_await import_inode(entry);
      if (inode) linked.inode = inode;
      linked.is_imported = inode.has_value();
      linked.is_interrupted = entry.is_interrupted;
    }
    const bool has_name = linked.is_imported;
    linked.is_being_imported = false;
    for (const auto waiter : std::exchange(linked.waiters, {})) waiter.resume();
    co_return has_name;
  }

  [[nodiscard]] bool omits_contents(const SourceEntry& entry) const {
    return entry.has_contents() && options_.publisher == nullptr;
  }

  /// Returns whether this user has created `existing` as the copy of the present version of `entry`.
  [[nodiscard]] bool is_own_copy(const SourceEntry& entry, const Attributes& existing) const {
    const std::optional<ImportRecord> record = find_import_record(existing);
    return record && record->importer_uid == credentials_.uid && record->source_tag == entry.source.get_tag();
  }

  /// Ignores lasting errors, which the import then meets again.
  Task<> find_linked_inodes(SourceEntry entry) {
    if (entry.open_error || (entry.get_type() != FileType::directory && !entry.has_several_names()))
      co_return;
    const Result<StatReply> existing = co_await stat_destination(entry.destination);
    if (!existing && existing.error().status == Status::retry)
      is_link_search_incomplete_ = !check_result(entry, existing);
    if (!existing || existing->attributes.type != entry.get_type()) co_return;
    if (entry.has_several_names()) {
      if (is_own_copy(entry, existing->attributes))
        get_linked_inode(entry).inode = existing->attributes.inode;
    } else if (const Result<std::vector<std::string>> names = entry.source.read_names()) {
      co_await visit_children(entry, existing->attributes.inode, *names, &Importer::find_linked_inodes);
    }
  }

  /// Returns the inode at the destination of `entry`. If the entry may be absent, `create` is run first.
  Task<Result<DestinationInode>> find_or_create_name(const SourceEntry& entry,
                                                     Task<Result<InodeReply>> create) {
    if (entry.parent == nullptr || entry.parent->is_pending) {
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
    const std::uint64_t tag = entry.source.get_tag();
    if (entry.get_type() == FileType::directory)
      co_return co_await walker_.call(Mkdir{.location = entry.destination, .mode = 0700, .source_tag = tag});
    if (options_.publisher != nullptr && entry.has_contents()) {
      // The publication would find the name only after its upload.
      if (options_.is_resumed && co_await stat_destination(entry.destination)) co_return make_conflict();
      co_return co_await options_.publisher->publish_file(entry.source, entry.destination);
    }
    if (entry.get_type() != FileType::symlink) {
      co_return co_await walker_.call(Create{.location = entry.destination,
                                             .mode = 0600,
                                             .type = entry.get_type(),
                                             .device_number = entry.get_status().st_rdev,
                                             .source_tag = tag});
    }
    const Result<std::string> target = entry.source.read_link_target();
    if (!target) co_return std::unexpected(target.error());
    co_return co_await walker_.call(Symlink{entry.destination, *target, tag});
  }

  /// Returns the copy, even if it stays pending.
  Task<std::optional<InodeId>> import_inode(SourceEntry& entry) {
    const Result<DestinationInode> destination = co_await find_or_create_name(entry, create_inode(entry));
    if (!check_result(entry, destination)) co_return std::nullopt;
    const auto& [inode, existing] = *destination;
    if (existing && !check_result(entry, co_await check_existing_inode(entry, *existing)))
      co_return std::nullopt;
    entry.is_pending = !existing || is_pending(*existing);
    if (existing && find_import_record(*existing).value_or(ImportRecord{}).has_omissions) {
      walker_.report_error(
          entry.path.native(),
          make_conflict("its import omitted the owner or other attributes; set them, or import it anew")
              .error());
    }
    if (entry.get_type() == FileType::directory && !co_await fill_directory(entry, *destination))
      co_return inode;
    if (entry.is_pending && !check_result(entry, co_await finish_inode(entry, inode))) co_return inode;
    walker_.count_entry();
    co_return inode;
  }

  /// Returns whether the pending `existing` has the size of its creation.
  [[nodiscard]] bool has_pending_size(const SourceEntry& entry, const Attributes& existing) const {
    return existing.type != FileType::file ||
           std::cmp_equal(existing.size->size,
                          options_.publisher != nullptr ? entry.get_status().st_size : 0);
  }

  /// Fails unless this run can finish `existing`, or it is finished and equals the source's present version.
  Task<Result<void>> check_existing_inode(const SourceEntry& entry, const Attributes& existing) {
    if (existing.type != entry.get_type()) co_return make_conflict();
    if (is_pending(existing)) {
      if (awaits_import(existing.type, *existing.ownership, credentials_.uid, entry.source.get_tag()))
        co_return has_pending_size(entry, existing) ? Result<void>{} : make_conflict();
      const std::uint32_t importer_uid = find_import_record(existing)->importer_uid;
      if (importer_uid != credentials_.uid) {
        co_return make_conflict(fmt::format(
            "uid {} began this incomplete copy; resume as that user, or remove it", importer_uid));
      }
      co_return make_conflict(
          is_own_copy(entry, existing)
              ? "the incomplete copy no longer has mode 700 or 600 and its first owner, so users may have "
                "changed it"
              : "the incomplete copy is of another source, or of an earlier version, and is kept");
    }
    if (existing.type == FileType::directory) co_return {};
    const SizeGroup& size = *existing.size;
    if (std::cmp_not_equal(size.size, entry.get_status().st_size) ||
        size.mtime_ns != convert_time(entry.get_status().st_mtim).time_ns ||
        (omits_contents(entry) && !is_imported_without_store(existing)))
      co_return make_conflict();
    if (options_.publisher != nullptr && is_imported_without_store(existing))
      co_return make_conflict(
          "the copy was imported without a content store, and may lack its contents; import it anew");
    if (existing.type != FileType::symlink) co_return {};
    const Result<ReadlinkReply> link = co_await walker_.call(Readlink{existing.inode});
    if (!link) co_return std::unexpected(link.error());
    if (link->target != entry.source.read_link_target()) co_return make_conflict();
    co_return {};
  }

  Task<Result<void>> finish_inode(const SourceEntry& entry, InodeId inode) {
    bool has_omissions = false;
    Result<ImportedAttributes> attributes =
        read_imported_attributes(entry.source, credentials_, [&](const Error& error) {
          has_omissions = true;
          walker_.report_error(entry.path.native(), error);
        });
    if (!attributes) co_return std::unexpected(attributes.error());
    if (omits_contents(entry)) attributes->size = entry.get_status().st_size;
    attributes->has_omissions = has_omissions;
    // A resume may still add names, and reports the omissions.
    attributes->keeps_record = entry.has_several_names() || has_omissions;
    const Result<EmptyReply> finished =
        co_await walker_.call(FinishImport{inode, entry.source.get_tag(), std::move(*attributes)});
    if (finished) co_return {};
    if (finished.error().status != Status::exists) co_return std::unexpected(finished.error());
    // Another run may have finished it.
    const Result<StatReply> current = co_await stat_destination(inode);
    if (!current) co_return std::unexpected(current.error());
    if (is_pending(current->attributes))
      co_return make_conflict("the incomplete copy was changed, and is kept");
    co_return co_await check_existing_inode(entry, current->attributes);
  }

  /// Reports the inodes at or below `entry`, which has no source, that are pending.
  Task<> check_unmatched_entry(TreeEntry entry) {
    Result<void> result;
    if (is_pending(entry.attributes)) {
      result = make_conflict("the copy is incomplete, and the source lacks this name");
    } else if (entry.is_directory()) {
      result = co_await walker_.visit_children(
          entry, Groups::ownership | Groups::size,
          [this](TreeEntry child) { return check_unmatched_entry(std::move(child)); });
    }
    if (!result) walker_.report_entry_error(entry, result.error());
  }

  /// An entry that the source now lacks, as below an unmounted file system, may be incomplete. So its
  /// directory stays so.
  Task<> check_extra_names(SourceEntry& entry, const Attributes& existing,
                           const std::vector<std::string>& names) {
    const std::set<std::string_view> source_names{names.begin(), names.end()};
    const auto check_name = [&](TreeEntry child) -> Task<> {
      if (source_names.contains(child.location.path)) co_return;
      if (!entry.is_pending) {
        if (co_await walker_.refresh_entry(child, Groups::ownership | Groups::size))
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

  /// Returns whether the directory has all its names.
  Task<bool> fill_directory(SourceEntry& entry, const DestinationInode& destination) {
    const Result<std::vector<std::string>> names = entry.source.read_names();
    if (!check_result(entry, names)) co_return false;
    if (destination.existing) co_await check_extra_names(entry, *destination.existing, *names);
    co_await visit_children(entry, destination.inode, *names, &Importer::import_entry);
    co_return !entry.is_pending || (!entry.is_interrupted && !entry.lacks_names);
  }

  TreeWalker& walker_;
  const ImportOptions& options_;
  Location root_;
  Credentials credentials_ = walker_.get_effective_credentials();
  std::size_t max_directory_task_count_ = get_max_directory_task_count();
  std::size_t directory_task_count_ = 0;
  std::map<std::string, LinkedInode> linked_inodes_;  ///< By SourceIdentity::with_handle.
  std::map<std::string, std::string> handles_by_ctime_;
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
