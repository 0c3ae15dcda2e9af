#include <algorithm>

#include "server/namespace/queries.h"
#include "server/shard/read_service.h"

namespace fieldlock {
namespace {

/// Bounds the time that one page takes on the event loop.
constexpr std::uint32_t max_page_entry_count = 4096;

/// Yields the fragment that contains `name_hash`, or else the reply that says why there is none.
Task<std::variant<HashRange, ShardReplyBody>> find_range(ShardNamespace& space, InodeId directory,
                                                         std::uint64_t name_hash) {
  using Placement = NameQuery::Fact::Placement;
  Workspace workspace{space};
  Placement placement{};
  const auto fragment = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    const auto found = rows.find_fragment(directory, name_hash);
    if (!found) placement = QueryEvaluator{rows, nullptr}.explain_missing_fragment(directory);
    return found;
  });
  if (fragment) co_return fragment->range;
  if (placement == Placement::elsewhere) co_return WrongShard{};
  co_await space.state.wait_until_readable(workspace.get_required_index());
  co_return ListPage{get_placement_error(placement)};
}

/// Yields the row of `inode`, at an instant without a prepared change of its links.
Task<std::optional<InodeRow>> read_after_link_changes(Workspace& workspace, InodeId inode) {
  LockTable& locks = workspace.get_namespace().locks;
  while (true) {
    co_await locks.wait_for_link_changes(inode);
    const std::optional<InodeRow> row =
        co_await compute_with_rows(workspace, [&](Workspace& rows) { return rows.read_inode(inode); });
    if (!locks.has_prepared_link_change(inode)) co_return row;
  }
}

}  // namespace

Task<ShardReplyBody> ReadService::handle(ShardList request) {
  const ListPosition& position = request.position;
  if (position.name_hash >= position.end_hash) co_return ListPage{};
  co_await space_.locks.wait_for_prepared_holders(LockKey::for_part(request.directory, space_.shard));
  co_await space_.locks.wait_for_prepared_holders(LockKey::for_group(request.directory, Groups::ownership));
  const std::uint32_t limit = std::clamp(request.limit, 1U, max_page_entry_count);
  ByteSemaphore::Permit permit{read_memory_, limit * max_list_entry_bytes};
  co_await permit;
  auto found = co_await find_range(space_, request.directory, position.name_hash);
  if (auto* reply = std::get_if<ShardReplyBody>(&found)) co_return std::move(*reply);
  const std::uint64_t range_end = std::min(std::get<HashRange>(found).get_end(), position.end_hash);

  const std::uint64_t layout_change_count = space_.layout_change_count;
  const ScanPage scanned =
      co_await space_.state.scan(make_entry_key(request.directory, position.name_hash, position.name) + '\0',
                                 make_entry_key(request.directory, range_end, {}), limit);
  // Entries that moved to another shard during the scan would be missed, so the caller asks again.
  if (space_.layout_change_count != layout_change_count) co_return ListPage{.next = {position}};

  ListPage page;
  page.entries.reserve(scanned.rows.size());
  for (const auto& [key, value] : scanned.rows) {
    const auto entry = decode_row<EntryRow>(value);
    page.entries.push_back({parse_entry_key(key).name, {.inode = entry.inode, .type = entry.type}});
  }
  if (scanned.resume_after) {
    page.next.emplace_back(parse_entry_key(*scanned.resume_after)).end_hash = position.end_hash;
  } else if (range_end != position.end_hash) {
    page.next.push_back({range_end, {}, position.end_hash});
  }
  co_await space_.state.wait_until_readable(scanned.required_index);
  co_return page;
}

Task<ShardReplyBody> ReadService::handle(ShardAttributes request) {
  const LockTable::PrepareSequence arrival = space_.locks.get_prepare_sequence();
  std::vector<std::string> keys;
  keys.reserve(request.inodes.size());
  for (const InodeId inode : request.inodes) {
    keys.push_back(make_key(RowKind::inode, inode));
    // A transaction that changes an inode of another shard always holds its link group.
    co_await space_.locks.wait_for_prepared_writers(LockKey::for_group(inode, Groups::link), arrival);
  }
  std::optional<ByteSemaphore::Permit> permit;
  co_await permit.emplace(read_memory_, keys.size() * max_list_entry_bytes);
  const BulkRead read = co_await space_.state.read_in_bulk(keys);
  ShardAttributesResult result{std::vector<std::optional<Attributes>>(keys.size())};
  std::vector<std::size_t> changing_indexes;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const InodeId inode = request.inodes[index];
    if (has_any(request.groups, Groups::link) && space_.locks.has_prepared_link_change(inode)) {
      changing_indexes.push_back(index);
    } else if (const std::optional<std::string>& value = read.values[index]) {
      result.attributes[index] = decode_row<InodeRow>(*value).select(inode, request.groups);
    }
  }
  LogIndex required_index = read.required_index;
  for (const std::size_t index : changing_indexes) {
    // A transaction with an unreachable coordinator must not block the reads of other inodes.
    permit.reset();
    Workspace workspace{space_};
    if (const std::optional<InodeRow> row =
            co_await read_after_link_changes(workspace, request.inodes[index]))
      result.attributes[index] = row->select(request.inodes[index], request.groups);
    required_index = std::max(required_index, workspace.get_required_index());
  }
  co_await space_.state.wait_until_readable(required_index);
  co_return result;
}

}  // namespace fieldlock
