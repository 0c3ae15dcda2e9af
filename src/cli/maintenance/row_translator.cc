#include "cli/maintenance/row_translator.h"

#include <algorithm>

#include "server/namespace/collection_rows.h"
#include "server/namespace/extent_rows.h"
#include "server/namespace/usage_rows.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

/// Calls `consume` with the decoded row. Returns false if it is malformed.
template <class Row, class Consumer>
bool consume_row(std::string_view value, Consumer consume) {
  std::optional<Row> row = decode<Row>(value);
  if (row) consume(std::move(*row));
  return row.has_value();
}

}  // namespace

InodeId RowTranslator::map_inode(InodeId inode) const {
  return make_inode_id(map_shard(get_home_shard(inode)), get_allocator_shard(inode), get_inode_counter(inode),
                       get_name_hash_version(inode));
}

bool RowTranslator::translate_row(ShardId shard, const KeyValue& row, ShardRows& output) {
  const auto kind = static_cast<RowKind>(row.key.front());
  if (kind == RowKind::collection) return translate_collection_row(shard, row, output);
  if (kind == RowKind::usage) return collect_usage_row(row);
  if (kind == RowKind::chunk || kind == RowKind::object || kind == RowKind::pending_work) {
    output.rows[shard].push_back(row);
    return true;
  }
  const InodeId inode = map_inode(parse_inode_key(row.key));
  const ShardId home = get_home_shard(inode);
  switch (kind) {
    case RowKind::entry:
      return consume_row<EntryRow>(row.value,
                                   [&](EntryRow entry) { translate_entry(shard, row.key, entry, output); });
    case RowKind::inode:
      return consume_row<InodeRow>(row.value, [&](InodeRow inode_row) {
        inode_row.link.parent = map_inode(inode_row.link.parent);
        inode_row.has_explicit_locks = false;
        // The backup's writers are gone, and the data directory may be newer than the backup.
        ContentState& content = inode_row.content;
        if (std::exchange(content.writer, {}) != WriterId{}) content.is_abandoned = true;
        content.is_tail_valid = false;
        if (MapState map = get_map_state(inode_row); std::exchange(map.holder, {}) != ClientId{})
          set_map_state(inode_row, map);
        output.add_row(home, make_key(kind, inode), inode_row);
      });
    case RowKind::link:
      return consume_row<LinkRow>(row.value, [&](LinkRow link) {
        link.parent = map_inode(link.parent);
        output.add_row(home, make_link_key(inode, parse_link_key(row.key)), link);
      });
    case RowKind::xattrs:
      return consume_row<std::vector<Xattr>>(
          row.value, [&](const auto& xattrs) { output.add_row(home, make_key(kind, inode), xattrs); });
    case RowKind::layout:
      return consume_row<Layout>(row.value,
                                 [&](Layout layout) { translate_layout(inode, std::move(layout), output); });
    default:
      return false;
  }
}

bool RowTranslator::translate_collection_row(ShardId shard, const KeyValue& row, ShardRows& output) {
  static_assert(CollectionRowKind::pin_clock < CollectionRowKind::pin);
  switch (parse_collection_row_kind(row.key)) {
    case CollectionRowKind::pin_clock:
      return consume_row<std::uint64_t>(row.value, [&](std::uint64_t clock) {
        output.add_row(shard, row.key, pin_clocks_[shard] = clock + 1);
      });
    case CollectionRowKind::pin:
      return consume_row<Pin>(row.value, [&](Pin pin) {
        if (pin.backup.id == backup_) pin.end = pin_clocks_[shard];
        // Any other backup that had not ended may need objects of which this cut has no row.
        if (pin.end) output.add_row(shard, row.key, pin);
      });
    default:
      return true;
  }
}

bool RowTranslator::collect_usage_row(const KeyValue& row) {
  const UsageRowKind kind = parse_usage_row_kind(row.key);
  if (kind == UsageRowKind::definition)
    return consume_row<QuotaDefinition>(row.value,
                                        [&](const QuotaDefinition& quota) { quotas_.push_back(quota); });
  if (kind != UsageRowKind::quota) return true;
  const std::optional<QuotaId> id = decode<QuotaId>(get_usage_row_id(row.key));
  return id && consume_row<Usage>(row.value, [&](const Usage& usage) { quota_usages_[*id] += usage; });
}

void RowTranslator::add_usage_rows(ShardRows& output) const {
  for (std::uint32_t shard = 0; shard < shard_count_; ++shard)
    output.add_row(static_cast<ShardId>(shard), make_key(UsageRowKind::counted_end), InodeId{});
  for (QuotaDefinition quota : quotas_) {
    if (quota.state == QuotaState::removed) continue;
    quota.directory = map_inode(quota.directory);
    output.add_row(quota_manager_shard, make_key(UsageRowKind::definition, quota.id), quota);
    const auto usage = quota_usages_.find(quota.id);
    for (std::uint32_t shard = 0; shard < shard_count_; ++shard) {
      output.add_row(static_cast<ShardId>(shard), make_key(UsageRowKind::quota, quota.id),
                     shard == 0 && usage != quota_usages_.end() ? usage->second : Usage{});
    }
  }
}

void RowTranslator::translate_layout(InodeId directory, Layout layout, ShardRows& output) {
  for (Fragment& fragment : layout.fragments) {
    fragment.shard = map_shard(fragment.shard);
    if (layout.fragments.size() > 1) split_directories_[directory].push_back({fragment});
  }
  output.add_row(get_home_shard(directory), make_key(RowKind::layout, directory), layout);
}

void RowTranslator::translate_entry(ShardId shard, std::string_view key, EntryRow entry, ShardRows& output) {
  const InodeId directory = map_inode(parse_inode_key(key));
  const std::string name = parse_entry_key(key).name;
  const std::uint64_t name_hash = hash_name(name_hash_seed_, directory, name);
  ShardId destination = map_shard(shard);
  if (const auto split = split_directories_.find(directory); split != split_directories_.end()) {
    std::vector<CountedFragment>& fragments = split->second;
    // The last fragment takes the rest, so that no layout can lead past the end.
    CountedFragment& counted =
        *std::partition_point(fragments.begin(), fragments.end() - 1,
                              [&](auto& other) { return other.fragment.range.get_end() <= name_hash; });
    ++counted.entry_count;
    destination = counted.fragment.shard;
  }
  entry.inode = map_inode(entry.inode);
  output.add_row(destination, make_entry_key(directory, name_hash, name), entry);
}

std::map<ShardId, PartRow> RowTranslator::merge_parts(InodeId directory, const DirectoryRow& row,
                                                      const std::vector<PartRow>& parts) const {
  const auto split = split_directories_.find(directory);
  std::map<ShardId, PartRow> merged;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const PartRow& part = parts[index];
    PartRow& sum = merged[map_shard(row.contributors[index].shard)];
    if (!part.quotas.empty()) sum.quotas = part.quotas;
    sum.contribution.version += part.contribution.version;
    sum.contribution.direct.add(part.contribution.direct);
    sum.contribution.nested.add(part.contribution.nested);
    if (split == split_directories_.end())
      std::ranges::copy(part.fragments, std::back_inserter(sum.fragments));
  }
  if (split != split_directories_.end()) {
    for (const auto& [fragment, entry_count] : split->second)
      merged[fragment.shard].fragments.push_back({fragment.range, entry_count});
  }
  return merged;
}

void RowTranslator::translate_directory(InodeId directory, DirectoryRow row,
                                        const std::vector<PartRow>& parts, ShardRows& output) const {
  directory = map_inode(directory);
  if (row.skip_pointer != InodeId{}) row.skip_pointer = map_inode(row.skip_pointer);
  const ShardId home = get_home_shard(directory);
  std::map<ShardId, PartRow> merged = merge_parts(directory, row, parts);
  // The directory row takes over the times of the parts.
  for (std::size_t index = 0; index < parts.size(); ++index)
    row.contributors[index].accounted = parts[index].contribution;
  const DirstatGroup statistics = sum_statistics(row);
  row.mtime_ns = statistics.mtime_ns;
  row.ctime_ns = statistics.ctime_ns;

  // Totals that were on their way to the parent are reported by the restored cluster. The root is always
  // unreported, because the empty cluster may have had its index row.
  const bool is_unreported = directory == root_inode || std::ranges::any_of(parts, &PartRow::is_unreported);
  merged[home].is_unreported = is_unreported;
  if (is_unreported) output.add_row(home, make_key(RowKind::unreported, directory), std::monostate{});
  row.contributors = {{home}};
  for (const auto& [shard, part] : merged) {
    if (shard != home) row.contributors.push_back({shard, part.contribution});
    output.add_row(shard, make_key(RowKind::part, directory), part);
  }
  output.add_row(home, make_key(RowKind::directory, directory), row);
}

}  // namespace fieldlock
