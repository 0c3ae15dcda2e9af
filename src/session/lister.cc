#include "session/lister.h"

#include <algorithm>
#include <iterator>

#include "protocol/permissions.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_parallel_read_count = 1024;

}  // namespace

Task<ListPage> Lister::list_directory(const ListCall& call) {
  const std::uint32_t access_mask = call.groups == Groups::none ? read_access : read_access | execute_access;
  const Status access =
      (co_await reader_.read_directory(call.directory, call.credentials, access_mask)).status;
  ListPage page{access, {}, call.position};
  while (page.status == Status::ok && page.next && page.entries.size() < call.limit) {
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
  while (page.status == Status::ok && page.next && page.entries.size() < call.limit) {
    const std::size_t first_index = page.entries.size();
    ListPage part = co_await router_.call(
        NameAddress{call.directory, page.next->name_hash},
        ShardList{call.directory, *page.next, static_cast<std::uint32_t>(call.limit - first_index)});
    page.status = part.status;
    page.next = std::move(part.next);
    if (page.next) page.entries.reserve(std::min<std::size_t>(call.limit, 8 * part.entries.size()));
    std::ranges::move(part.entries, std::back_inserter(page.entries));
    request_attributes(call.groups & Groups::simple, page, first_index, reads);
  }
  for (const AttributeRead& read : reads) {
    const ShardAttributesResult result = co_await read.pending;
    for (std::size_t index = 0; index < read.entry_indexes.size(); ++index) {
      if (const auto& attributes = result.attributes.at(index))
        page.entries[read.entry_indexes[index]].attributes = *attributes;
    }
  }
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
    if (missing_groups == Groups::none) continue;
    reads.emplace_back(&entry, router_.call(get_home_shard(attributes.inode),
                                            ShardRead{attributes.inode, {}, {missing_groups}}));
  }
  for (auto& [entry, pending] : reads) {
    const ShardReadResult result = co_await pending;
    if (result.value) {
      entry->attributes.copy_groups(result.value->attributes, call.groups);
      continue;
    }
    // A rename may have bound the name to another inode.
    const Target target{call.directory, entry->name};
    const NameRead read = co_await reader_.read_name(target, {call.groups});
    entry->attributes = read.inode.value.attributes;
    if (read.inode.status != Status::ok) entry->name.clear();
  }
}

}  // namespace fieldlock
