#include "server/maintenance/tree_queries.h"

#include <algorithm>

#include "common/base/codec.h"
#include "server/maintenance/inode_row_scan.h"
#include "server/namespace/unlink_condition.h"

namespace fieldlock {
namespace {

using Verdict = ScannedEntry::Verdict;

/// Bounds the memory of a client, which has many pages in flight.
constexpr std::size_t max_page_bytes = std::size_t{2} << 20U;
/// Of an encoded ScannedEntry, without its name.
constexpr std::size_t entry_bytes = 96;

/// Calls `on_match(index, attributes)` for each position of `inodes` that matches. Returns as
/// scan_inode_rows.
std::size_t visit_matches(const PairSource& rows, std::span<const InodeId> inodes, const EntryFilter& filter,
                          SparseRows sparse_rows, auto on_match) {
  const auto visit_row = [&](std::size_t index, std::string_view /*key*/, std::string_view value) {
    const InodeId inode = inodes[index];
    const std::optional<InodeRow> row = decode<InodeRow>(value);
    if (!row) return true;
    FoundAttributes attributes = make_found_attributes(row->select(inode, Groups::simple));
    if (!filter.matches_attributes(attributes)) return true;
    attributes.condition = make_unlink_condition(inode, *row);
    for (; index < inodes.size() && inodes[index] == inode; ++index) on_match(index, attributes);
    return true;
  };
  return scan_inode_rows(rows, RowKind::inode, inodes, {}, visit_row, sparse_rows);
}

std::vector<FindQuery::RemotePart> list_remote_parts(const FindQuery& query, const PairSource& rows,
                                                     ShardId shard) {
  std::vector<FindQuery::RemotePart> parts;
  // Only the home shard has a directory's layout.
  scan_inode_rows(rows, RowKind::layout, query.directories, {},
                  [&](std::size_t index, auto /*key*/, std::string_view value) {
                    std::vector<ShardId> shards{shard};
                    for (const Fragment& fragment : decode<Layout>(value).value_or(Layout{}).fragments) {
                      if (std::ranges::count(shards, fragment.shard) != 0) continue;
                      shards.push_back(fragment.shard);
                      parts.push_back({static_cast<std::uint32_t>(index), fragment.shard});
                    }
                    return true;
                  });
  return parts;
}

/// A name that may become a ScannedEntry.
struct Candidate {
  std::size_t key_offset = 0;
  InodeId inode{};
  std::uint32_t key_size = 0;
  std::uint32_t row_index = 0;
  std::uint32_t directory_index = 0;
  std::uint32_t attributes_index = 0;
  FileType type = FileType::file;
  Verdict verdict = Verdict::matches;
};

/// Evaluates one page. Most names are not returned, so they share one buffer.
class PageBuilder {
 public:
  PageBuilder(const FindQuery& query, const PairSource& rows, ShardId shard)
      : query_(query), rows_(rows), shard_(shard) {}

  FindQuery::Result build_page() {
    if (query_.begin.empty()) page_.remote_parts = list_remote_parts(query_, rows_, shard_);
    scan_inode_rows(rows_, RowKind::entry, query_.directories, query_.begin,
                    std::bind_front(&PageBuilder::add_row, this));
    decide_local_candidates();
    add_entries();
    return std::move(page_);
  }

 private:
  bool add_row(std::size_t directory_index, std::string_view key, std::string_view value) {
    if (page_.row_count >= std::clamp(query_.max_row_count, 1U, FindQuery::max_page_row_count)) {
      page_.next_key.emplace(key);
      return false;
    }
    const std::uint32_t row_index = page_.row_count++;
    const std::optional<EntryRow> entry = decode<EntryRow>(value);
    if (!entry) return true;
    const EntryFilter& filter = query_.filter;
    Verdict verdict =
        query_.with_attributes || filter.needs_attributes() ? Verdict::undecided : Verdict::matches;
    if (!filter.matches_entry(filter.name_pattern ? parse_entry_key(key).name : std::string{}, entry->type))
      verdict = Verdict::differs;
    if (verdict == Verdict::differs && entry->type != FileType::directory) return true;
    candidates_.push_back({keys_.size(), entry->inode, static_cast<std::uint32_t>(key.size()), row_index,
                           static_cast<std::uint32_t>(directory_index), 0, entry->type, verdict});
    keys_.append(key);
    return true;
  }

  // Names are in hash order, and files that were created together have adjacent inodes.
  void decide_local_candidates() {
    std::vector<std::pair<InodeId, Candidate*>> local;
    for (Candidate& candidate : candidates_) {
      if (candidate.verdict != Verdict::undecided || get_home_shard(candidate.inode) != shard_) continue;
      candidate.verdict = Verdict::differs;
      local.emplace_back(candidate.inode, &candidate);
    }
    std::ranges::sort(local, {}, &std::pair<InodeId, Candidate*>::first);
    std::vector<InodeId> inodes;
    for (const auto& [inode, candidate] : local) inodes.push_back(inode);
    const auto add_match = [&](std::size_t index, const FoundAttributes& attributes) {
      local[index].second->verdict = Verdict::matches;
      local[index].second->attributes_index = attributes_.size();
      if (query_.with_attributes) attributes_.push_back(attributes);
    };
    // The client sorts the inodes of many pages together, which makes them denser.
    for (std::size_t index = visit_matches(rows_, inodes, query_.filter, SparseRows::stop, add_match);
         index < local.size(); ++index)
      local[index].second->verdict = Verdict::undecided;
  }

  void add_entries() {
    std::size_t byte_count = 0;
    for (const Candidate& candidate : candidates_) {
      if (candidate.verdict == Verdict::differs && candidate.type != FileType::directory) continue;
      const auto key = std::string_view{keys_}.substr(candidate.key_offset, candidate.key_size);
      byte_count += entry_bytes + key.size();
      if (byte_count > max_page_bytes) {
        page_.next_key.emplace(key);
        page_.row_count = candidate.row_index;
        return;
      }
      ScannedEntry& entry = page_.entries.emplace_back(candidate.directory_index, parse_entry_key(key).name,
                                                       candidate.inode, candidate.type, candidate.verdict);
      if (query_.with_attributes && candidate.verdict == Verdict::matches)
        entry.attributes = attributes_[candidate.attributes_index];
    }
  }

  const FindQuery& query_;
  const PairSource& rows_;
  ShardId shard_;
  FindQuery::Result page_;
  std::string keys_;
  std::vector<Candidate> candidates_;
  std::vector<FoundAttributes> attributes_;
};

}  // namespace

FindQuery::Result find_entries(const FindQuery& query, const PairSource& rows, ShardId shard) {
  if (!std::ranges::is_sorted(query.directories)) return {};
  return PageBuilder{query, rows, shard}.build_page();
}

MatchQuery::Result match_inodes(const MatchQuery& query, const PairSource& rows) {
  if (query.inodes.size() > MatchQuery::max_inode_count || !std::ranges::is_sorted(query.inodes)) return {};
  MatchQuery::Result matches(query.inodes.size());
  visit_matches(rows, query.inodes, query.filter, SparseRows::seek,
                [&](std::size_t index, const FoundAttributes& attributes) { matches[index] = attributes; });
  return matches;
}

}  // namespace fieldlock
