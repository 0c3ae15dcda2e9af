#include "server/session/read_runner.h"

#include "common/protocol/permissions.h"
#include "common/protocol/xattr_selection.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

/// Frees the handle of a client that sends no ReleaseName. The authority has a shorter timeout of its own.
constexpr Duration reserved_name_lifetime = 1s;
/// An xattr is in memory both in a frame and decoded.
constexpr std::size_t xattr_copy_count = 2;
/// About the encoded size of an entry with all attributes, without its name.
constexpr std::size_t encoded_entry_bytes = 96;

}  // namespace

Task<> ReadRunner::read_values(const AdmissionTicket& call, std::uint64_t call_id, ReadCall& read,
                               Values& values) {
  auto& [directory, found] = values;
  std::unique_ptr<ReservedName> name;
  // Nearly all replies are small, so only a second pass has a reservation.
  std::unique_ptr<ReplyBudget::Reservation> memory;
  while (true) {
    if (read.target.name.empty()) {
      co_await reader_.read_inode(read.target.inode, read.selection, found.inode);
    } else {
      if (read.with_directory_ownership ||
          !reader_.has_cached_access(read.target.inode, read.credentials, execute_access)) {
        directory = co_await read_directory(read);
        found.inode.status = directory->status;
        if (directory->status != Status::ok) co_return;
      }
      if (read.reserves_name) name = reader_.make_reservation(read.target);
      co_await reader_.read_name(read.target, read.selection, found, name.get());
    }
    const std::size_t byte_count =
        memory ? 0 : count_missing_bytes(call.connection, read.selection, found.inode);
    if (byte_count == 0) break;
    values = {};
    name.reset();
    memory = std::make_unique<ReplyBudget::Reservation>(budget_, call, byte_count);
    if (!co_await *memory) {
      found.inode.status = Status::retry;
      co_return;
    }
    read.selection.accepts_large_xattrs = true;
  }
  if (!name) co_return;
  const std::pair key{call.connection, call_id};
  reserved_names_[key] = {std::move(name), {context_.scheduler, reserved_name_lifetime, [this, key] {
                                              reserved_names_.erase(key);
                                            }}};
}

Task<std::unique_ptr<InodeRead>> ReadRunner::read_directory(const ReadCall& read) {
  co_return std::make_unique<InodeRead>(
      co_await reader_.read_directory(read.target.inode, read.credentials, execute_access));
}

std::size_t ReadRunner::count_missing_bytes(ConnectionId connection, const Selection& selection,
                                            const InodeRead& found) const {
  if (found.status != Status::ok) return 0;
  if (has_selected_xattrs(found.value, selection) &&
      (count_reply_bytes(found.value) == 0 || budget_.has_capacity(connection)))
    return 0;
  if (!selection.with_xattrs) return max_path_bytes;
  return xattr_copy_count * (selection.xattr_name.empty() ? max_xattr_total_bytes : max_xattr_value_bytes);
}

Task<ListPage> ReadRunner::list_directory(const AdmissionTicket& call, const ListCall& list) {
  // Most directories are far smaller than the limit, which would let few of them be listed at once.
  const bool is_first_page = list.cursor.front().name_hash == 0 && list.cursor.front().name.empty();
  if (is_first_page && list.limit > options_.short_listing_entry_count &&
      !budget_.has_capacity(call.connection)) {
    ListCall short_list = list;
    short_list.limit = options_.short_listing_entry_count;
    ListPage page = co_await list_directory(call, short_list);
    if (page.next.empty()) co_return page;
  }
  ReplyBudget::Reservation memory{budget_, call, list.limit * max_list_entry_bytes};
  if (!co_await memory) co_return ListPage{Status::retry};
  co_return co_await lister_.list_directory(list);
}

std::size_t ReadRunner::count_reply_bytes(const InodeValue& value) const {
  const std::size_t byte_count = count_variable_bytes(value);
  return byte_count > options_.max_uncounted_bytes ? byte_count : 0;
}

std::size_t ReadRunner::count_reply_bytes(const ListPage& page) {
  std::size_t byte_count = 0;
  for (const DirectoryEntry& entry : page.entries) {
    byte_count += encoded_entry_bytes + entry.name.size();
    const std::optional<OwnershipGroup>& ownership = entry.attributes.ownership;
    if (const OwnershipExtension* acls = ownership ? ownership->extension.get() : nullptr)
      byte_count += (acls->group_class_entries.size() + acls->default_acl.size()) * sizeof(AclEntry);
  }
  for (const ListPosition& position : page.next) byte_count += position.name.size();
  return byte_count;
}

}  // namespace fieldlock
