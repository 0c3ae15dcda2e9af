#include "mount/directory_path/wal_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/json/terminal_escape.h"
#include "common/protocol/permissions.h"
#include "fieldlock/file_locks.h"

namespace fieldlock::mount {
namespace {

constexpr std::string_view index_suffix = "-shm";
constexpr std::string_view log_suffix = "-wal";
constexpr std::string_view journal_suffix = "-journal";
constexpr std::uint64_t shared_range_offset = 0x40000002;

std::optional<FileNode::WalIndex> find_wal_index(const Request& request, InodeId inode) {
  return access_file_node(request.file_system, inode, [](FileNode& node) {
    return node.wal_index ? std::optional{*node.wal_index} : std::nullopt;
  });
}

std::uint64_t get_error_count(const Request& request, InodeId inode) {
  const auto file = get_directory_path(request).open_files.find_file(inode);
  return file ? file->get_error_count() : 0;
}

std::uint64_t sum_error_counts(const Request& request, InodeId index, const std::vector<InodeId>& files) {
  std::uint64_t error_count = get_error_count(request, index);
  for (const InodeId inode : files) error_count += get_error_count(request, inode);
  return error_count;
}

}  // namespace

std::optional<EntryName> get_database_name(const EntryName& name) {
  for (const std::string_view suffix : {index_suffix, log_suffix, journal_suffix}) {
    if (name.name.size() > suffix.size() && name.name.ends_with(suffix))
      return EntryName{name.parent, name.name.substr(0, name.name.size() - suffix.size())};
  }
  return std::nullopt;
}

bool is_super_journal_name(std::string_view name) {
  constexpr std::string_view marker = "-mj";
  constexpr std::size_t digit_count = 9;
  if (name.size() <= marker.size() + digit_count) return false;
  const std::string_view suffix = name.substr(name.size() - marker.size() - digit_count);
  return suffix.starts_with(marker) &&
         suffix.find_first_not_of("0123456789ABCDEF", marker.size()) == std::string_view::npos;
}

void record_sqlite_name(const Request& request, InodeId inode, const EntryName& name) {
  const std::optional<EntryName> database_name = get_database_name(name);
  if (!database_name) return;
  access_file_node(request.file_system, inode, [&](FileNode& node) {
    node.database_name = std::make_shared<EntryName>(*database_name);
    if (!name.name.ends_with(index_suffix)) return;
    if (!node.wal_index) node.wal_index = std::make_shared<FileNode::WalIndex>();
    node.wal_index->directory = name.parent;
    node.wal_index->database_name = database_name->name;
  });
}

bool is_database_lock(const FileLock& lock) {
  constexpr std::uint64_t shared_range_length = 510;
  return lock.kind == FileLockKind::range && lock.start == shared_range_offset &&
         lock.length == shared_range_length;
}

bool is_database_writer_unlock(const FileLock& lock) {
  return lock.kind == FileLockKind::range && lock.mode == FileLockMode::unlocked && lock.length == 2 &&
         lock.start + lock.length == shared_range_offset;
}

bool is_wal_index(const Request& request, InodeId inode) {
  return find_wal_index(request, inode).has_value();
}

bool is_wal_index_lock(const Request& request, const FileLock& lock) {
  return lock.kind == FileLockKind::range && lock.start == dead_man_switch_offset && lock.length == 1 &&
         find_wal_index(request, lock.inode);
}

std::uint8_t get_wal_lock_mask(const Request& request, const FileLock& lock) {
  constexpr std::uint64_t first_offset = dead_man_switch_offset - 8;
  if (lock.kind != FileLockKind::range || lock.start < first_offset || lock.length == 0 ||
      lock.start + lock.length > dead_man_switch_offset || !is_wal_index_held(request, lock.inode))
    return 0;
  return ((1U << lock.length) - 1) << (lock.start - first_offset);
}

bool is_wal_index_held(const Request& request, InodeId inode) {
  return std::ranges::any_of(
      request.file_system.lock_owners.list_owners(inode),
      [](const LockOwners::Owner& owner) { return get_sqlite_state(owner).wal_files.has_value(); });
}

void record_wal_index_reset(const Request& request, InodeId index, const std::vector<InodeId>& files) {
  const std::uint64_t error_count = sum_error_counts(request, index, files);
  access_file_node(request.file_system, index, [&](FileNode& node) {
    node.wal_index->files = files;
    node.wal_index->initial_error_count = error_count;
  });
}

bool has_lost_wal_stores(const Request& request, InodeId index) {
  if (!is_wal_index_held(request, index)) return false;
  const std::optional<FileNode::WalIndex> state = find_wal_index(request, index);
  return state && state->initial_error_count != sum_error_counts(request, index, state->files);
}

std::vector<InodeId> find_wal_files(const Request& request, InodeId index) {
  std::vector<InodeId> inodes;
  const std::optional<FileNode::WalIndex> names = find_wal_index(request, index);
  if (!names) return inodes;
  for (const std::string& name : {names->database_name, names->database_name + std::string{log_suffix}}) {
    const Result<StatReply> reply = request.try_call_cluster(
        Stat{{names->directory, name}, Groups::ownership, /*follow=*/false}, request.get_caller_options());
    if (!has_status(reply, Status::not_found)) inodes.push_back(check_result(reply).attributes.inode);
  }
  return inodes;
}

void report_wal_index_conflict(const Request& request, const FileLock& lock) {
  const std::optional<FileNode::WalIndex> index = find_wal_index(request, lock.inode);
  if (!index || index->has_reported_conflict) return;
  RequestLoop::prepare_to_block();
  FileLock exclusive = lock;
  exclusive.mode = FileLockMode::exclusive;
  FileSystem& file_system = request.file_system;
  CallOptions options = request.get_caller_options();
  options.timeout = 1s;
  const auto holder = FileLocks{file_system.lock_client}.find_conflict(exclusive, options);
  if (!holder || !*holder || file_system.lock_owners.has_owner((*holder)->lock)) return;
  access_file_node(file_system, lock.inode,
                   [](FileNode& node) { node.wal_index->has_reported_conflict = true; });
  print_diagnostic("fieldlock",
                   fmt::format("refused a lock on {}{}: another mount uses that SQLite database in "
                               "WAL mode, which works on one mount at a time",
                               index->database_name, index_suffix));
}

}  // namespace fieldlock::mount
