#include "server/maintenance/facts.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "common/base/codec.h"
#include "server/maintenance/image_queries.h"

namespace fieldlock {
namespace {

using enum FactSide;

constexpr std::uint64_t get_detail(auto enumerator) {
  return static_cast<std::uint64_t>(std::to_underlying(enumerator));
}

Counts make_count(std::uint64_t count) { return {.file_count = static_cast<std::int64_t>(count)}; }

Counts sum_contribution(const Contribution& contribution) {
  Counts sum = contribution.direct;
  sum.add(contribution.nested);
  return sum;
}

/// Produces the facts of one row, whose key starts with `inode`.
class FactExtractor {
 public:
  FactExtractor(std::string_view key, const ImageContext& context, absl::FunctionRef<void(const Fact&)> visit)
      : key_(key), inode_(parse_inode_key(key)), context_(context), visit_(visit) {}

  template <class Row>
  void extract(std::string_view value) const {
    const std::optional<Row> row = decode<Row>(value);
    constexpr bool is_on_any_shard =
        std::same_as<Row, EntryRow> || std::same_as<Row, PartRow> || std::same_as<Row, std::monostate>;
    if (!row || (!is_on_any_shard && get_home_shard(inode_) != context_.shard)) return add_malformed_row();
    add_facts(*row);
  }

 private:
  void add_malformed_row() const {
    visit_(
        {{inode_, FactKind::malformed_row, get_detail(context_.shard), static_cast<std::uint8_t>(key_[0])}});
  }

  /// The copies of an unreported part may differ from it.
  [[nodiscard]] bool is_reported(InodeId directory, ShardId shard) const {
    return !std::ranges::binary_search(context_.notes.unreported_parts, PartId{directory, shard});
  }

  [[nodiscard]] bool has_reported_totals(InodeId directory) const {
    return directory != root_inode && is_reported(directory, get_home_shard(directory));
  }

  [[nodiscard]] std::uint64_t hash_directory_name(InodeId directory, std::string_view name) const {
    return hash_name(context_.cluster_map.name_hash_seed, directory, name);
  }

  void add_fragment(FactSide side, ShardId shard, HashRange range) const {
    const std::uint64_t detail = (std::uint64_t{range.prefix} << 8U) | range.depth;
    visit_({{inode_, FactKind::fragment, get_detail(shard), detail}, side});
  }

  /// Adds the facts that a part and its copy at the home have in common.
  void add_contribution(FactSide side, ShardId shard, const Contribution& contribution) const {
    if (!is_reported(inode_, shard)) return;
    visit_({{inode_, FactKind::contributor, get_detail(shard)}, side});
    if (shard == get_home_shard(inode_)) return;
    visit_({{inode_, FactKind::direct_contribution, get_detail(shard)}, side, contribution.direct});
    visit_({{inode_, FactKind::nested_contribution, get_detail(shard)}, side, contribution.nested});
  }

  void add_facts(const EntryRow& entry) const {
    const ListPosition position = parse_entry_key(key_);
    const std::string_view name = position.name;
    if (position.name_hash != hash_directory_name(inode_, name)) add_malformed_row();
    const Counts one = make_count(1);
    const bool is_directory = entry.type == FileType::directory;
    visit_({{entry.inode, FactKind::link_count, get_detail(entry.type)}, counted, one, inode_, name});
    visit_({{entry.inode, FactKind::link, entry.link_id, get_detail(inode_)}, counted, one, inode_, name});
    visit_(
        {{inode_, FactKind::direct_totals}, counted, is_directory ? Counts{.subdirectory_count = 1} : one});
    visit_({{inode_, FactKind::entry_count, get_detail(context_.shard)}, counted});
    if (!is_directory) return;
    const Counts totals = entry.accounted ? entry.accounted->counts : Counts{};
    visit_({{entry.inode, FactKind::directory_name, hash_directory_name(entry.inode, name)}, counted});
    visit_({{inode_, FactKind::nested_totals}, counted, totals});
    if (has_reported_totals(entry.inode)) visit_({{entry.inode, FactKind::recursive_totals}, stored, totals});
  }

  void add_facts(const InodeRow& row) const {
    const InodeId parent = row.link.parent;
    if (inode_ != root_inode) {
      const Counts link_count = make_count(row.link.link_count);
      visit_({{inode_, FactKind::link_count, get_detail(row.type)}, stored, link_count, parent});
      visit_(
          {{inode_, FactKind::link, row.oldest_link_id, get_detail(parent)}, stored, make_count(1), parent});
    }
    if (row.xattr.xattr_count != 0)
      visit_({{inode_, FactKind::xattr_count}, stored, make_count(row.xattr.xattr_count), parent});
    if (row.type == FileType::file && row.size.size != 0)
      visit_({{parent, FactKind::direct_totals}, counted, {.bytes = {row.size.size}}});
    if (row.type != FileType::directory) return;
    for (const RowKind kind : {RowKind::directory, RowKind::layout})
      visit_({{inode_, FactKind::directory_row, get_detail(kind)}, counted});
  }

  void add_facts(const LinkRow& row) const {
    const FactKey key{inode_, FactKind::link, parse_link_key(key_), get_detail(row.parent)};
    visit_({key, stored, make_count(1), row.parent});
  }

  void add_facts(const std::vector<Xattr>& xattrs) const {
    visit_({{inode_, FactKind::xattr_count}, counted, make_count(xattrs.size())});
  }

  void add_facts(const PartRow& part) const {
    const ShardId shard = context_.shard;
    visit_({{inode_, FactKind::direct_totals}, stored, part.contribution.direct});
    visit_({{inode_, FactKind::nested_totals}, stored, part.contribution.nested});
    for (const PartRow::OwnedFragment& fragment : part.fragments) {
      add_fragment(counted, shard, fragment.range);
      visit_({{inode_, FactKind::entry_count, get_detail(shard)}, stored, make_count(fragment.entry_count)});
    }
    if (part.is_unreported) visit_({{inode_, FactKind::report_index, get_detail(shard)}, counted});
    add_contribution(counted, shard, part.contribution);
    if (shard == get_home_shard(inode_) && has_reported_totals(inode_))
      visit_({{inode_, FactKind::recursive_totals}, counted, sum_contribution(part.contribution)});
  }

  void add_facts(const DirectoryRow& row) const {
    visit_({{inode_, FactKind::directory_row, get_detail(RowKind::directory)}, stored});
    if (inode_ != root_inode)
      visit_({{inode_, FactKind::directory_name, hash_directory_name(inode_, row.name)}, stored});
    for (const DirectoryRow::Contributor& contributor : row.contributors) {
      add_contribution(stored, contributor.shard, contributor.accounted);
      if (contributor.shard != context_.shard && has_reported_totals(inode_))
        visit_({{inode_, FactKind::recursive_totals}, counted, sum_contribution(contributor.accounted)});
    }
  }

  void add_facts(const Layout& layout) const {
    visit_({{inode_, FactKind::directory_row, get_detail(RowKind::layout)}, stored});
    for (const Fragment& fragment : layout.fragments) add_fragment(stored, fragment.shard, fragment.range);
  }

  void add_facts(std::monostate /*unreported*/) const {
    visit_({{inode_, FactKind::report_index, get_detail(context_.shard)}, stored});
  }

  std::string_view key_;
  InodeId inode_;
  const ImageContext& context_;
  absl::FunctionRef<void(const Fact&)> visit_;
};

}  // namespace

void for_each_fact(std::string_view key, std::string_view value, const ImageContext& context,
                   absl::FunctionRef<void(const Fact&)> visit) {
  switch (static_cast<RowKind>(key.front())) {
    case RowKind::entry:
      return FactExtractor{key, context, visit}.extract<EntryRow>(value);
    case RowKind::inode:
      return FactExtractor{key, context, visit}.extract<InodeRow>(value);
    case RowKind::link:
      return FactExtractor{key, context, visit}.extract<LinkRow>(value);
    case RowKind::xattrs:
      return FactExtractor{key, context, visit}.extract<std::vector<Xattr>>(value);
    case RowKind::part:
      return FactExtractor{key, context, visit}.extract<PartRow>(value);
    case RowKind::directory:
      return FactExtractor{key, context, visit}.extract<DirectoryRow>(value);
    case RowKind::layout:
      return FactExtractor{key, context, visit}.extract<Layout>(value);
    case RowKind::unreported:
      return FactExtractor{key, context, visit}.extract<std::monostate>(value);
    default:
      return;
  }
}

FactBalance make_balance(const Fact& fact) {
  FactBalance balance{.key = fact.key, .parent = fact.parent, .name = std::string{fact.name}};
  (fact.side == counted ? balance.counted : balance.stored) = fact.amount;
  return balance;
}

void FactBalance::add(const FactBalance& other) {
  key = other.key;
  counted.add(other.counted);
  stored.add(other.stored);
  // The greatest location wins, so that a report does not depend on the order of the pages.
  if (std::tie(other.name, other.parent) > std::tie(name, parent)) {
    parent = other.parent;
    name = other.name;
  }
}

std::uint64_t hash_fact_key(const FactKey& key) {
  const std::array words{get_detail(key.inode), get_detail(key.kind), key.first_detail, key.second_detail};
  return XXH3_64bits(words.data(), sizeof(words));
}

std::uint64_t compute_sketch_term(std::uint64_t key_hash, const Fact& fact) {
  // Arbitrary odd weights. Multiplication by an odd number maps no difference to zero.
  const Counts& amount = fact.amount;
  const std::uint64_t weighted_sum =
      static_cast<std::uint64_t>(amount.file_count) +
      (static_cast<std::uint64_t>(amount.subdirectory_count) * 0x6B1F'83D5'42A9'C7E1U) +
      (amount.bytes.low * 0xD3A7'5C09'E84B'1F63U) +
      (static_cast<std::uint64_t>(amount.bytes.high) * 0x2E95'B7C3'70D1'A45BU);
  const std::uint64_t term = (key_hash | 1U) * weighted_sum;
  return fact.side == counted ? term : -term;
}

}  // namespace fieldlock
