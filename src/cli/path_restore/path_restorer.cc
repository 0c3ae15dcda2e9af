// As in an import, each inode is private and pending until FinishImport gives it all its attributes, and a
// directory until it has all its names. Many directories are filled together, and their entries are read in
// the order of their inodes, because the backup is sorted by those.

#include "cli/path_restore/path_restorer.h"

#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <ranges>

#include "cli/maintenance/restore.h"
#include "cli/path_restore/content_restorer.h"
#include "client/errors.h"
#include "common/json/terminal_escape.h"
#include "common/protocol/attribute_rules.h"
#include "common/protocol/type_bits.h"
#include "common/protocol/validation.h"

namespace fieldlock::cli {
namespace {

constexpr std::size_t page_entry_count = 64 * 1024;
constexpr std::size_t max_task_count = 1024;

struct Directory {
  InodeId source{};
  InodeId inode{};
  std::string path;         ///< For messages. That of the root is empty.
  bool is_new = false;      ///< This run has created it.
  bool is_pending = false;  ///< It awaits FinishImport.
};

/// A name to restore.
struct Name {
  const Directory& parent;
  const std::string& name;

  [[nodiscard]] Location get_location() const { return {parent.inode, name}; }
  [[nodiscard]] std::string build_path() const { return parent.path + '/' + name; }
};

bool has_same_version(const Attributes& existing, const BackupInode& source) {
  return existing.type == source.type && existing.size && existing.size->size == source.size &&
         existing.size->mtime_ns == source.attributes.mtime_ns;
}

class PathRestorer {
 public:
  /// `contents` is null if the backup has pinned none.
  PathRestorer(TreeWalker& walker, BackupTree& tree, ContentRestorer* contents, ConflictPolicy policy,
               bool is_in_place)
      : walker_(walker), tree_(tree), contents_(contents), policy_(policy), is_in_place_(is_in_place) {
    walker_.get_progress().set_details(
        [this] { return fmt::format("{} bytes, {} kept", byte_count_, kept_count_); });
  }

  /// `destination` has no final slash, so that of the root is empty.
  Task<> restore_tree(InodeId source, std::string destination) {
    if (destination.empty()) co_return co_await fill_directories({{source, root_inode}});
    const std::size_t slash = destination.rfind('/');
    const std::string parent_path = destination.substr(0, slash);
    Result<TreeEntry> parent =
        co_await walker_.find_operand(parent_path + '/', Groups::none, /*follow=*/true);
    if (!parent) {
      if (parent.error().status == Status::not_found)
        parent.error().message = "its directory is missing; restore that instead, or pass --to";
      co_return walker_.report_error(destination, parent.error());
    }
    const std::vector<Directory> parents{{{}, parent->attributes.inode, parent_path}};
    co_await restore_entries(parents, {{0, destination.substr(slash + 1), source}});
  }

  void print_summary() {
    walker_.print_summary({{"byte_count", byte_count_}, {"kept_count", kept_count_}});
    if (is_stopped_)
      print_diagnostic("fieldlock", "the restore has stopped; to continue it, add --keep-existing");
  }

 private:
  [[nodiscard]] std::uint64_t get_tag(InodeId source) const {
    return XXH3_64bits_withSeed(&source, sizeof(source), tree_.get_header().backup_id) | 1U;
  }

  template <class Value>
  bool check_result(std::string_view path, const Result<Value>& result) {
    if (result) return true;
    const Status status = result.error().status;
    const bool is_lasting = status == Status::retry || status == Status::unknown ||
                            get_errno(status) == ENOSPC || get_errno(status) == EDQUOT;
    // The other calls in flight fail for the same reason.
    if (!is_lasting || !std::exchange(is_stopped_, true)) walker_.report_error(path, result.error());
    return false;
  }

  template <class Value>
  bool check_backup_read(std::string_view path, const OrError<Value>& result) {
    if (!result && !std::exchange(is_stopped_, true))
      walker_.report_error(path, {.status = Status::no_data, .message = result.error()});
    return result.has_value();
  }

  Task<Result<StatReply>> stat_name(const Name& name) {
    return walker_.call(Stat{name.get_location(), Groups::ownership | Groups::size, /*follow=*/false});
  }

  [[nodiscard]] bool is_pending_copy(const Attributes& existing, InodeId source) const {
    return existing.ownership && awaits_import(existing.type, *existing.ownership, 0, get_tag(source));
  }

  Task<> fill_directories(std::vector<Directory> directories) {
    std::ranges::sort(directories, {}, &Directory::source);
    std::vector<InodeId> sources;
    for (const Directory& directory : directories) sources.push_back(directory.source);
    OrError<BackupTree::Listing> listing = tree_.start_listing(sources);
    while (check_backup_read(directories.front().path, listing) && !is_stopped_) {
      OrError<std::vector<BackupEntry>> entries = tree_.read_entries(*listing, page_entry_count);
      if (!check_backup_read(directories.front().path, entries) || entries->empty()) break;
      co_await restore_entries(directories, std::move(*entries));
    }
    TreeWalker::TaskGroup tasks{walker_};
    for (const Directory& directory : directories) {
      if (directory.is_pending && !is_stopped_) co_await tasks.start_task(finish_directory(directory));
    }
    co_await tasks.wait_for_tasks();
  }

  Task<> restore_entries(const std::vector<Directory>& parents, std::vector<BackupEntry> entries) {
    std::ranges::sort(entries, {}, &BackupEntry::inode);
    std::vector<Directory> subdirectories;
    TreeWalker::TaskGroup tasks{walker_};
    for (auto entry = entries.begin(); entry != entries.end() && !is_stopped_;) {
      const InodeId inode = entry->inode;
      std::vector<Name> names;
      for (; entry != entries.end() && entry->inode == inode; ++entry)
        names.push_back({parents[entry->directory_index], entry->name});
      OrError<BackupInode> source = tree_.read_inode(inode);
      if (!check_backup_read(names.front().parent.path, source)) break;
      walker_.pace_entry();
      co_await tasks.start_task(source->type == FileType::directory
                                    ? add_directory(std::move(*source), names.front(), subdirectories)
                                    : restore_file(std::move(*source), std::move(names)));
    }
    co_await tasks.wait_for_tasks();
    entries = std::vector<BackupEntry>{};
    if (!subdirectories.empty()) co_await fill_directories(std::move(subdirectories));
  }

  Task<> add_directory(BackupInode source, Name name, std::vector<Directory>& directories) {
    Result<Directory> directory = co_await find_or_create_directory(source, name);
    if (check_result(name.build_path(), directory)) directories.push_back(std::move(*directory));
  }

  Task<Result<Directory>> find_or_create_directory(const BackupInode& source, const Name& name) {
    const Mkdir request{.location = name.get_location(), .mode = 0700, .source_tag = get_tag(source.id)};
    Result<InodeReply> created = co_await walker_.call(request);
    if (!created && created.error().status == Status::exists && policy_ != ConflictPolicy::refuse) {
      const Result<StatReply> existing = co_await stat_name(name);
      if (!existing) co_return std::unexpected(existing.error());
      if (existing->attributes.type == FileType::directory)
        co_return enter_directory(source, name, existing->attributes);
      if (policy_ == ConflictPolicy::keep)
        co_return client::make_error(Status::not_directory, "it is a directory in the backup, and is kept");
      const Result<EmptyReply> removed = co_await walker_.call(Unlink{request.location});
      if (!removed) co_return std::unexpected(removed.error());
      created = co_await walker_.call(request);
    }
    if (!created) co_return std::unexpected(created.error());
    co_return Directory{source.id, created->inode, name.build_path(), /*is_new=*/true, /*is_pending=*/true};
  }

  Result<Directory> enter_directory(const BackupInode& source, const Name& name, const Attributes& existing) {
    // Another user may have taken the name in a shared directory, and must not get the files.
    const std::uint32_t uid = existing.ownership.value_or(OwnershipGroup{}).uid;
    if (existing.inode != source.id && uid != 0 && uid != source.attributes.uid) {
      return client::make_error(
          Status::exists, fmt::format("uid {} owns this directory, and uid {} the one in the backup", uid,
                                      source.attributes.uid.value_or(0)));
    }
    const bool is_pending = is_pending_copy(existing, source.id);
    if (!is_pending) ++kept_count_;
    return Directory{source.id, existing.inode, name.build_path(), /*is_new=*/false, is_pending};
  }

  Task<> finish_directory(const Directory& directory) {
    const OrError<BackupInode> source = tree_.read_inode(directory.source);
    if (check_backup_read(directory.path, source) &&
        check_result(directory.path, co_await finish_inode(*source, directory.inode)))
      walker_.add_progress(1);
  }

  Task<Result<EmptyReply>> finish_inode(const BackupInode& source, InodeId inode) {
    if (source.type == FileType::file && source.size != 0 && source.extents.empty()) {
      const Result<EmptyReply> resized = co_await walker_.call(SetSize{inode, source.size});
      if (!resized) co_return resized;
    }
    co_return co_await walker_.call(FinishImport{inode, get_tag(source.id), source.attributes});
  }

  /// Restores some names of a non-directory. No other task has the same inode meanwhile.
  Task<> restore_file(BackupInode source, std::vector<Name> names) {
    // A continued restore finds the copy by its record, and adds the missing links.
    source.attributes.keeps_record = source.link_count > 1;
    LinkedCopy copy{.remaining_count = source.link_count};
    if (const auto node = linked_copies_.extract(source.id)) copy = node.mapped();
    std::vector<const Name*> missing_names;
    for (const Name& name : names) {
      if (policy_ != ConflictPolicy::keep || name.parent.is_new ||
          !co_await keep_name(source, name, copy.inode))
        missing_names.push_back(&name);
    }
    if (is_in_place_ && policy_ == ConflictPolicy::keep && source.link_count > 1 && copy.inode == InodeId{} &&
        !missing_names.empty())
      copy.inode = co_await find_original(source);
    for (const Name* name : missing_names) {
      const Result<InodeReply> restored = co_await restore_name(source, *name, copy.inode);
      if (!check_result(name->build_path(), restored)) continue;
      if (std::exchange(copy.inode, restored->inode) == InodeId{} && source.type == FileType::file)
        byte_count_ += source.size;
      walker_.add_progress(1);
    }
    if (copy.remaining_count <= names.size()) co_return;
    copy.remaining_count -= names.size();
    linked_copies_.emplace(source.id, copy);
  }

  /// Returns the inode of `source` if it is unchanged and has kept a name, and else zero.
  Task<InodeId> find_original(const BackupInode& source) {
    const Result<StatReply> found =
        co_await walker_.call(Stat{source.id, Groups::link | Groups::size, /*follow=*/false});
    const bool is_linkable = found && found->attributes.link.value_or(LinkGroup{}).link_count != 0;
    co_return is_linkable&& has_same_version(found->attributes, source) ? source.id : InodeId{};
  }

  /// Returns false if the name is absent. Sets `copy` if the name has the backup's version of the file.
  Task<bool> keep_name(const BackupInode& source, const Name& name, InodeId& copy) {
    const Result<StatReply> found = co_await stat_name(name);
    if (!found && found.error().status == Status::not_found) co_return false;
    if (!check_result(name.build_path(), found)) co_return true;
    const Attributes& existing = found->attributes;
    if (is_pending_copy(existing, source.id)) {
      if (!check_result(name.build_path(), co_await finish_inode(source, existing.inode))) co_return true;
      walker_.add_progress(1);
      copy = existing.inode;
      co_return true;
    }
    ++kept_count_;
    const std::optional<ImportRecord> record =
        existing.ownership.value_or(OwnershipGroup{}).copy_extension().import_record;
    const bool is_same_file = existing.inode == source.id || (record && record->importer_uid == 0 &&
                                                              record->source_tag == get_tag(source.id));
    if (is_same_file && has_same_version(existing, source)) copy = existing.inode;
    co_return true;
  }

  /// `copy` is zero, or the inode that another name has got.
  Task<Result<InodeReply>> restore_name(const BackupInode& source, const Name& name, InodeId copy) {
    const bool should_replace = policy_ == ConflictPolicy::overwrite;
    if (copy != InodeId{}) {
      const Result<EmptyReply> linked =
          co_await walker_.call(Link{copy, name.get_location(), should_replace});
      if (!linked) co_return std::unexpected(linked.error());
      co_return InodeReply{copy};
    }
    if (!source.extents.empty()) {
      if (contents_ == nullptr)
        co_return client::make_error(Status::no_data,
                                     "its contents were in a data directory, which no backup pins");
      co_return co_await contents_->restore_file(source, get_tag(source.id), name.get_location(),
                                                 should_replace);
    }
    Result<InodeReply> created = co_await create_inode(source, name.get_location());
    if (!created && created.error().status == Status::exists && should_replace) {
      const Result<EmptyReply> removed = co_await walker_.call(Unlink{name.get_location()});
      if (!removed) co_return std::unexpected(removed.error());
      created = co_await create_inode(source, name.get_location());
    }
    if (!created) co_return created;
    const Result<EmptyReply> finished = co_await finish_inode(source, created->inode);
    co_return finished ? created : std::unexpected(finished.error());
  }

  Task<Result<InodeReply>> create_inode(const BackupInode& source, Location location) {
    if (source.type == FileType::symlink)
      return walker_.call(Symlink{std::move(location), source.link_target, get_tag(source.id)});
    return walker_.call(
        Create{.location = std::move(location),
               .mode = 0600,
               .type = source.type,
               .device_number = is_device(source.type) ? decode_device_number(source.link_target) : 0,
               .source_tag = get_tag(source.id)});
  }

  /// A file of which some links have not been met.
  struct LinkedCopy {
    InodeId inode{};  ///< Zero until it exists.
    std::uint32_t remaining_count = 0;
  };

  TreeWalker& walker_;
  BackupTree& tree_;
  ContentRestorer* contents_;
  ConflictPolicy policy_;
  bool is_in_place_;                                        ///< The destination is the path in the backup.
  absl::flat_hash_map<InodeId, LinkedCopy> linked_copies_;  ///< By the backup's inode.
  std::uint64_t byte_count_ = 0;
  std::uint64_t kept_count_ = 0;
  bool is_stopped_ = false;  ///< All further calls would fail, so the directories stay pending.
};

/// Returns `path` without repeated and final slashes.
std::string normalize_path(std::string_view option_name, std::string_view path) {
  std::string result;
  for (const auto component : std::views::split(path, '/')) {
    const std::string_view name{component};
    if (name.empty()) continue;
    if (validate_name(name) != Status::ok)
      throw CommandError{fmt::format("{} must not have the component {:?}", option_name, name)};
    result.append("/").append(name);
  }
  return result;
}

}  // namespace

int restore_path(BackupReader& backup, const PathRestoreOptions& options, const JobArguments& arguments,
                 const Invocation& invocation) {
  const std::optional<Invocation> as_root = invocation.try_act_as_root();
  if (!as_root) throw CommandError{"restore needs an admin certificate"};
  const std::string source_path = normalize_path("--path", options.source.path);
  const std::string destination =
      options.destination.path.empty() ? source_path : normalize_path("--to", options.destination.path);
  BackupTree tree{backup};
  const InodeId source = get_value_or_throw(tree.find_path(source_path));
  if (destination.empty() && get_value_or_throw(tree.read_inode(source)).type != FileType::directory)
    throw CommandError{fmt::format("{:?} is no directory, so --to cannot be the root", source_path)};
  const bool has_contents = run_job("", {.is_quiet = true}, invocation, [&](MaintenanceSession& session) {
    return check_pinned_contents(session, backup);
  });

  TreeWalker walker{*as_root, "restore", arguments.is_quiet};
  walker.set_max_task_count(max_task_count);
  const std::string checked_path = destination.empty() ? "/" : destination;
  if (options.conflict_policy == ConflictPolicy::refuse &&
      walker.get_client().call(Stat{checked_path, Groups::none, /*follow=*/false},
                               walker.get_call_options())) {
    throw CommandError{
        fmt::format("{:?} exists; pass --to NEW_PATH, --keep-existing or --overwrite", checked_path)};
  }
  std::optional<ContentRestorer> contents;
  if (has_contents) contents.emplace(walker);
  PathRestorer restorer{walker, tree, contents ? &*contents : nullptr, options.conflict_policy,
                        destination == source_path};
  walker.run_task(restorer.restore_tree(source, destination));
  restorer.print_summary();
  return walker.get_exit_code();
}

}  // namespace fieldlock::cli
