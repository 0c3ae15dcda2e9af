#include "cli/maintenance/backup_tree.h"

#include <algorithm>
#include <ranges>

#include "contents/format/extent_arithmetic.h"
#include "server/maintenance/inode_row_scan.h"
#include "server/maintenance/shard_image.h"
#include "server/namespace/extent_maps.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {

/// A scan covers only the row kind of its first key.
class BackupTree::ShardRows final : public PairSource {
 public:
  ShardRows(BackupTree& tree, ShardId shard) : tree_(tree), shard_(shard) {}

  void scan(std::string_view begin, std::string_view end, Visitor visit) const override {
    std::vector<Block>& blocks = tree_.blocks_[{shard_, static_cast<RowKind>(begin.front())}];
    const auto precedes_begin = [&](Block& block) {
      if (block.last_key.empty()) std::ignore = tree_.load_block(block);
      return block.last_key < begin;
    };
    for (auto block = std::ranges::partition_point(blocks, precedes_begin); block != blocks.end(); ++block) {
      const Rows rows = tree_.load_block(*block);
      for (auto row = std::ranges::lower_bound(
               *rows, begin, {}, [](const KeyValue& other) -> std::string_view { return other.key; });
           row != rows->end(); ++row) {
        if (row->key >= end || !visit(row->key, row->value)) return;
      }
    }
  }

 private:
  BackupTree& tree_;
  ShardId shard_;
};

BackupTree::BackupTree(BackupReader& backup, std::size_t max_cached_bytes)
    : backup_(backup), max_cached_bytes_(max_cached_bytes) {
  for (const RowKind kind : backup_row_kinds) {
    for (const BackupReader::BlockLocation& location : backup.find_blocks({kind}))
      blocks_[{location.shard, kind}].push_back({location});
  }
}

BackupTree::Rows BackupTree::load_block(Block& block) {
  block.use_number = ++use_count_;
  if (block.rows) return block.rows;
  OrError<std::vector<KeyValue>> rows =
      error_.empty() ? backup_.read_rows(block.location) : std::unexpected(error_);
  if (!rows) {
    error_ = rows.error();
    return std::make_shared<std::vector<KeyValue>>();
  }
  block.byte_count = 0;
  for (const KeyValue& row : *rows)
    block.byte_count += sizeof(row) + row.key.capacity() + row.value.capacity();
  if (!rows->empty()) block.last_key = rows->back().key;
  for (cached_bytes_ += block.byte_count; cached_bytes_ > max_cached_bytes_ && !cached_blocks_.empty();) {
    const auto oldest = std::ranges::min_element(cached_blocks_, {}, &Block::use_number);
    cached_bytes_ -= (*oldest)->byte_count;
    (*oldest)->rows.reset();
    cached_blocks_.erase(oldest);
  }
  cached_blocks_.push_back(&block);
  block.rows = std::make_shared<std::vector<KeyValue>>(std::move(*rows));
  return block.rows;
}

template <class Row>
std::optional<Row> BackupTree::find_row(ShardId shard, const std::string& key) {
  const std::optional<std::string> value = find_value(ShardRows{*this, shard}, key);
  if (!value) return std::nullopt;
  std::optional<Row> row = decode<Row>(*value);
  if (!row && error_.empty())
    error_ =
        fmt::format("the backup has a malformed row of inode {}", std::to_underlying(parse_inode_key(key)));
  return row;
}

template <class Row>
Row BackupTree::read_row(RowKind kind, InodeId inode) {
  std::optional<Row> row = find_row<Row>(get_home_shard(inode), make_key(kind, inode));
  if (!row && error_.empty())
    error_ = fmt::format("the backup lacks a row of inode {}", std::to_underlying(inode));
  return row ? std::move(*row) : Row{};
}

template <class Value>
OrError<Value> BackupTree::check_errors(Value value) const {
  if (!error_.empty()) return std::unexpected(error_);
  return value;
}

OrError<InodeId> BackupTree::find_path(std::string_view path) {
  EntryRow entry{root_inode, FileType::directory};
  std::string prefix;
  for (const auto component : std::views::split(path, '/')) {
    const std::string_view name{component};
    if (name.empty()) continue;
    if (entry.type != FileType::directory)
      return make_failure("{:?} is no directory in the backup; symlinks are not followed", prefix);
    prefix.append("/").append(name);
    const auto layout = read_row<Layout>(RowKind::layout, entry.inode);
    const std::uint64_t name_hash = hash_name(get_header().name_hash_seed, entry.inode, name);
    const std::optional<EntryRow> child =
        layout.fragments.empty() ? std::nullopt
                                 : find_row<EntryRow>(layout.find_fragment(name_hash).shard,
                                                      make_entry_key(entry.inode, name_hash, name));
    if (!error_.empty()) break;
    if (!child) return make_failure("the backup has no {:?}", prefix);
    entry = *child;
  }
  return check_errors(entry.inode);
}

DirstatGroup BackupTree::read_statistics(InodeId directory) {
  auto row = read_row<DirectoryRow>(RowKind::directory, directory);
  for (DirectoryRow::Contributor& contributor : row.contributors) {
    contributor.accounted = find_row<PartRow>(contributor.shard, make_key(RowKind::part, directory))
                                .value_or(PartRow{})
                                .contribution;
  }
  return sum_statistics(row);
}

Extents BackupTree::read_extents(InodeId inode, const InodeRow& row) {
  const MapState map = read_map_state(row);
  Extents extents;
  if (map.base_size != 0) extents.push_back({{0, map.base_size}, BaseSource{map.base_generation}});
  if (map.extent_end == 0) return extents;
  // A chunk beyond the extents may await its trim.
  ShardRows{*this, get_home_shard(inode)}.scan(
      make_chunk_key(inode, 0), make_chunk_key(inode, get_chunk_index(map.extent_end - 1) + 1),
      [&](std::string_view /*key*/, std::string_view value) {
        std::optional<ChunkRow> chunk = decode<ChunkRow>(value);
        if (!chunk) {
          error_ = fmt::format("the backup has a malformed chunk of inode {}", std::to_underlying(inode));
          return false;
        }
        for (Extent& extent : chunk->extents) overlay_extent(extents, std::move(extent));
        return true;
      });
  std::erase_if(extents,
                [](const Extent& extent) { return std::holds_alternative<HoleSource>(extent.source); });
  return extents;
}

OrError<BackupInode> BackupTree::read_inode(InodeId inode) {
  auto row = read_row<InodeRow>(RowKind::inode, inode);
  const OwnershipGroup& ownership = row.ownership;
  BackupInode result{inode,
                     row.type,
                     row.link.link_count,
                     row.size.size,
                     std::move(row.link_target),
                     {.uid = ownership.uid,
                      .gid = ownership.gid,
                      .mode = ownership.mode,
                      .access_acl = ownership.get_acl(AclKind::access),
                      .default_acl = ownership.get_acl(AclKind::default_acl),
                      .atime_ns = row.size.atime_ns,
                      .mtime_ns = row.size.mtime_ns}};
  if (row.xattr.xattr_count != 0)
    result.attributes.xattrs = read_row<std::vector<Xattr>>(RowKind::xattrs, inode);
  if (row.type == FileType::file) result.extents = read_extents(inode, row);
  if (row.type == FileType::directory) {
    const DirstatGroup statistics = read_statistics(inode);
    result.attributes.atime_ns = statistics.atime_ns;
    result.attributes.mtime_ns = statistics.mtime_ns;
  }
  return check_errors(std::move(result));
}

OrError<BackupTree::Listing> BackupTree::start_listing(const std::vector<InodeId>& directories) {
  Listing listing;
  for (std::size_t index = 0; index < directories.size(); ++index) {
    for (const Fragment& fragment : read_row<Layout>(RowKind::layout, directories[index]).fragments) {
      Listing::ShardPart& part = listing.parts_[fragment.shard];
      if (!part.indexes.empty() && part.indexes.back() == index) continue;
      part.directories.push_back(directories[index]);
      part.indexes.push_back(index);
    }
  }
  return check_errors(std::move(listing));
}

OrError<std::vector<BackupEntry>> BackupTree::read_entries(Listing& listing, std::size_t max_count) {
  std::vector<BackupEntry> entries;
  while (!listing.parts_.empty() && entries.size() < max_count && error_.empty()) {
    const auto& [shard, part] = *listing.parts_.begin();
    const std::string begin = std::exchange(listing.begin_, {});
    scan_inode_rows(ShardRows{*this, shard}, RowKind::entry, part.directories, begin,
                    [&](std::size_t index, std::string_view key, std::string_view value) {
                      if (entries.size() == max_count) {
                        listing.begin_ = key;
                        return false;
                      }
                      // read_inode refuses the inode of a malformed row.
                      entries.push_back({part.indexes[index], parse_entry_key(key).name,
                                         decode<EntryRow>(value).value_or(EntryRow{}).inode});
                      return true;
                    });
    if (listing.begin_.empty()) listing.parts_.erase(listing.parts_.begin());
  }
  return check_errors(std::move(entries));
}

}  // namespace fieldlock
