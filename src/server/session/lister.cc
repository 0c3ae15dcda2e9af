#include "server/session/lister.h"

#include <algorithm>
#include <iterator>

#include "common/protocol/permissions.h"
#include "common/protocol/type_bits.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_parallel_read_count = 1024;
/// A listing continues in several ranges once one page has this many entries. Smaller pages gain too little.
constexpr std::size_t min_parallel_page_entry_count = 2048;
constexpr std::size_t min_part_entry_count = 64;

/// Divides a cursor of one range at fixed hashes, which are also boundaries of fragments.
void split_cursor(ListCursor& cursor) {
  constexpr std::uint64_t width = name_hash_end / max_list_range_count;
  if (cursor.size() != 1) return;
  const std::uint64_t end_hash = cursor.front().end_hash;
  for (std::uint64_t hash = (cursor.front().name_hash / width + 1) * width; hash < end_hash; hash += width) {
    cursor.back().end_hash = hash;
    cursor.push_back({hash, {}, end_hash});
  }
}

bool needs_device_number(const ListCall& call, const DirectoryEntry& entry) {
  return call.groups != Groups::none && is_device(entry.attributes.type);
}

bool has_room(const ListCall& call, const ListPage& page) {
  return page.status == Status::ok && !page.next.empty() && page.entries.size() < call.limit;
}

}  // namespace

Task<ListPage> Lister::list_directory(const ListCall& call) {
  const std::uint32_t access_mask = call.groups == Groups::none ? read_access : read_access | execute_access;
  const InodeRead read = co_await reader_.read_directory(call.directory, call.credentials, access_mask);
  const std::optional<OwnershipGroup>& ownership = read.value.attributes.ownership;
  const bool is_open = call.is_open && call.groups == Groups::none && ownership &&
                       is_in_scope(call.open_file_scope, call.credentials, *ownership);
  ListPage page{read.status == Status::access_denied && is_open ? Status::ok : read.status, {}, call.cursor};
  while (has_room(call, page)) {
    const std::size_t complete_count = page.entries.size();
    co_await append_entries(call, page);
    for (std::size_t index = complete_count; page.status == Status::ok && index < page.entries.size();
         index += max_parallel_read_count) {
      const std::size_t entry_count = std::min(max_parallel_read_count, page.entries.size() - index);
      co_await complete_attributes(call, std::span{page.entries}.subspan(index, entry_count));
    }
    std::erase_if(page.entries, [](const DirectoryEntry& entry) { return entry.name.empty(); });
  }
  if (page.status != Status::ok) co_return ListPage{page.status};
  co_return page;
}

Task<> Lister::append_entries(const ListCall& call, ListPage& page) {
  std::vector<AttributeRead> reads;
  while (has_room(call, page)) {
    co_await append_parts(call, page, reads);
    if (page.entries.size() >= min_parallel_page_entry_count) split_cursor(page.next);
  }
  for (const AttributeRead& read : reads) {
    const ShardAttributesResult result = co_await read.pending;
    for (std::size_t index = 0; index < read.entry_indexes.size(); ++index) {
      if (const auto& attributes = result.attributes.at(index))
        page.entries[read.entry_indexes[index]].attributes = *attributes;
    }
  }
}

Task<> Lister::append_parts(const ListCall& call, ListPage& page, std::vector<AttributeRead>& reads) {
  const std::size_t missing_count = call.limit - page.entries.size();
  const std::size_t part_count =
      std::clamp<std::size_t>(missing_count / min_part_entry_count, 1, page.next.size());
  std::vector<Router::Pending<ListPage>> parts;
  for (std::size_t index = 0; index < part_count; ++index) {
    // The limits add up to missing_count.
    const auto limit = static_cast<std::uint32_t>((missing_count + index) / part_count);
    const ListPosition& position = page.next[index];
    parts.push_back(router_.call(NameAddress{call.directory, position.name_hash},
                                 ShardList{call.directory, position, limit}));
  }
  for (std::size_t index = 0; index < part_count && page.status == Status::ok; ++index) {
    ListPage part = co_await parts[index];
    page.status = part.status;
    page.next[index] = part.next.empty() ? ListPosition{.end_hash = 0} : std::move(part.next.front());
    const std::size_t first_index = page.entries.size();
    if (!part.next.empty()) page.entries.reserve(std::min<std::size_t>(call.limit, 32 * part.entries.size()));
    std::ranges::move(part.entries, std::back_inserter(page.entries));
    request_attributes(call.groups & Groups::simple, page, first_index, reads);
  }
  std::erase_if(page.next, [](const ListPosition& position) { return position.end_hash == 0; });
}

void Lister::request_attributes(Groups groups, const ListPage& page, std::size_t first_index,
                                std::vector<AttributeRead>& reads) {
  if (groups == Groups::none) return;
  // Sorted, so that each shard's inodes are adjacent and its store reads neighboring blocks.
  std::vector<std::pair<InodeId, std::size_t>> inodes;
  for (std::size_t index = first_index; index < page.entries.size(); ++index) {
    inodes.emplace_back(page.entries[index].attributes.inode, index);
  }
  std::ranges::sort(inodes);
  for (auto next = inodes.begin(); next != inodes.end();) {
    const ShardId shard = get_home_shard(next->first);
    ShardAttributes request{.groups = groups};
    std::vector<std::size_t> entry_indexes;
    for (; next != inodes.end() && get_home_shard(next->first) == shard; ++next) {
      request.inodes.push_back(next->first);
      entry_indexes.push_back(next->second);
    }
    reads.push_back({std::move(entry_indexes), router_.call(shard, std::move(request))});
  }
}

Task<> Lister::complete_attributes(const ListCall& call, std::span<DirectoryEntry> entries) {
  std::vector<std::pair<DirectoryEntry*, Router::Pending<ShardReadResult>>> reads;
  for (DirectoryEntry& entry : entries) {
    const Attributes& attributes = entry.attributes;
    const Groups missing_groups =
        (call.groups & get_applicable_groups(attributes.type)) - attributes.get_groups();
    if (missing_groups == Groups::none && !needs_device_number(call, entry)) continue;
    reads.emplace_back(&entry, router_.call(get_home_shard(attributes.inode),
                                            ShardRead{attributes.inode, {}, {missing_groups}}));
  }
  for (auto& [entry, pending] : reads) {
    const ShardReadResult result = co_await pending;
    if (result.value) {
      entry->attributes.copy_groups(result.value->attributes, call.groups);
      if (needs_device_number(call, *entry))
        entry->device_number = decode_device_number(result.value->link_target);
      continue;
    }
    // A rename may have bound the name to another inode.
    const Target target{call.directory, entry->name};
    const Selection selection{call.groups};
    NameRead read;
    co_await reader_.read_name(target, selection, read);
    entry->attributes = read.inode.value.attributes;
    if (needs_device_number(call, *entry))
      entry->device_number = decode_device_number(read.inode.value.link_target);
    if (read.inode.status != Status::ok) entry->name.clear();
  }
}

}  // namespace fieldlock
