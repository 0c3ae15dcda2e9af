#include "server/maintenance/equations.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "common/base/codec.h"
#include "server/maintenance/image_queries.h"
#include "server/namespace/extent_rows.h"
#include "server/namespace/usage_rows.h"

namespace fieldlock {
namespace {

using enum EquationSide;

constexpr std::uint64_t get_detail(auto enumerator) {
  return static_cast<std::uint64_t>(std::to_underlying(enumerator));
}

Counts make_count(std::uint64_t count) { return {.file_count = static_cast<std::int64_t>(count)}; }

std::uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

Counts sum_contribution(const Contribution& contribution) {
  Counts sum = contribution.direct;
  sum.add(contribution.nested);
  return sum;
}

using SummandVisitor = absl::FunctionRef<void(const Summand&)>;

void add_owner_usage(const ImageContext& context, InodeId inode, EquationSide side, Owner owner,
                     const Usage& usage, SummandVisitor visit) {
  const std::vector<InodeId>& ends = context.notes.counted_inode_ends;
  if (get_detail(context.shard) >= ends.size() || inode >= ends[get_detail(context.shard)]) return;
  visit({{{},
          EquationKind::owner_usage,
          get_detail(context.shard),
          (std::uint64_t{owner.uid} << 32U) | owner.gid},
         side,
         {.file_count = usage.file_count, .bytes = usage.bytes}});
}

const QuotaDefinition* find_quota(const ImageContext& context, QuotaId id) {
  const auto quota = std::ranges::lower_bound(context.notes.quotas, id, {}, &QuotaDefinition::id);
  return quota != context.notes.quotas.end() && quota->id == id ? &*quota : nullptr;
}

void add_quota_usage(const QuotaDefinition& quota, EquationSide side, const Usage& usage,
                     SummandVisitor visit) {
  visit({{quota.directory, EquationKind::quota_usage, get_detail(quota.id)},
         side,
         {.file_count = usage.file_count, .bytes = usage.bytes}});
}

void extract_usage_row(std::string_view key, std::string_view value, const ImageContext& context,
                       SummandVisitor visit) {
  const UsageRowKind kind = parse_usage_row_kind(key);
  if (kind != UsageRowKind::owner && kind != UsageRowKind::quota) return;
  const Usage usage = decode<Usage>(value).value_or(Usage{});
  if (kind == UsageRowKind::owner) {
    add_owner_usage(context, {}, stored, decode<Owner>(get_usage_row_id(key)).value_or(Owner{}), usage,
                    visit);
  } else if (const auto* quota =
                 find_quota(context, decode<QuotaId>(get_usage_row_id(key)).value_or(QuotaId{}))) {
    add_quota_usage(*quota, stored, usage, visit);
  }
}

/// Produces the summands of one row, whose key starts with `inode`.
class SummandExtractor {
 public:
  SummandExtractor(std::string_view key, const ImageContext& context,
                   absl::FunctionRef<void(const Summand&)> visit)
      : key_(key), inode_(parse_inode_key(key)), context_(context), visit_(visit) {}

  template <class Row>
  void extract(std::string_view value) const {
    const std::optional<Row> row = decode<Row>(value);
    constexpr bool is_on_any_shard = std::same_as<Row, EntryRow> || std::same_as<Row, PartRow> ||
                                     std::same_as<Row, std::monostate> || std::same_as<Row, ObjectRow>;
    if (!row || (!is_on_any_shard && get_home_shard(inode_) != context_.shard)) return add_malformed_row();
    add_summands(*row);
  }

 private:
  void add_malformed_row() const {
    visit_({{inode_, EquationKind::malformed_row, get_detail(context_.shard),
             static_cast<std::uint8_t>(key_[0])}});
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

  void add_fragment(EquationSide side, ShardId shard, HashRange range) const {
    const std::uint64_t detail = (std::uint64_t{range.prefix} << 8U) | range.depth;
    visit_({{inode_, EquationKind::fragment, get_detail(shard), detail}, side});
  }

  /// Adds the summands that a part and its copy at the home have in common.
  void add_contribution(EquationSide side, ShardId shard, const Contribution& contribution) const {
    if (!is_reported(inode_, shard)) return;
    visit_({{inode_, EquationKind::contributor, get_detail(shard)}, side});
    if (shard == get_home_shard(inode_)) return;
    visit_({{inode_, EquationKind::direct_contribution, get_detail(shard)}, side, contribution.direct});
    visit_({{inode_, EquationKind::nested_contribution, get_detail(shard)}, side, contribution.nested});
  }

  void add_summands(const EntryRow& entry) const {
    const ListPosition position = parse_entry_key(key_);
    const std::string_view name = position.name;
    if (position.name_hash != hash_directory_name(inode_, name)) add_malformed_row();
    const Counts one = make_count(1);
    const bool is_directory = entry.type == FileType::directory;
    visit_({{entry.inode, EquationKind::link_count, get_detail(entry.type)}, counted, one, inode_, name});
    visit_(
        {{entry.inode, EquationKind::link, entry.link_id, get_detail(inode_)}, counted, one, inode_, name});
    visit_({{inode_, EquationKind::direct_totals},
            counted,
            is_directory ? Counts{.subdirectory_count = 1} : one});
    visit_({{inode_, EquationKind::entry_count, get_detail(context_.shard)}, counted});
    if (!is_directory) return;
    const Counts totals = entry.accounted ? entry.accounted->counts : Counts{};
    visit_({{entry.inode, EquationKind::directory_name, hash_directory_name(entry.inode, name)}, counted});
    visit_({{inode_, EquationKind::nested_totals}, counted, totals});
    if (has_reported_totals(entry.inode))
      visit_({{entry.inode, EquationKind::recursive_totals}, stored, totals});
  }

  void add_summands(const InodeRow& row) const {
    const InodeUsage usage = InodeUsage::make(row);
    add_owner_usage(context_, inode_, counted, usage.owner, usage.get_amount(), visit_);
    const InodeId parent = row.link.parent;
    const bool is_nameless = row.link.link_count == 0 && !row.map_state.empty();
    if (inode_ != root_inode && !is_nameless) {
      const Counts link_count = make_count(row.link.link_count);
      visit_({{inode_, EquationKind::link_count, get_detail(row.type)}, stored, link_count, parent});
      visit_({{inode_, EquationKind::link, row.oldest_link_id, get_detail(parent)},
              stored,
              make_count(1),
              parent});
    }
    if (row.xattr.xattr_count != 0)
      visit_({{inode_, EquationKind::xattr_count}, stored, make_count(row.xattr.xattr_count), parent});
    if (row.type == FileType::file && row.size.size != 0 && !is_nameless)
      visit_({{parent, EquationKind::direct_totals}, counted, {.bytes = {row.size.size}}});
    if (row.type != FileType::directory) return;
    for (const RowKind kind : {RowKind::directory, RowKind::layout})
      visit_({{inode_, EquationKind::directory_row, get_detail(kind)}, counted});
  }

  void add_summands(const LinkRow& row) const {
    const EquationKey key{inode_, EquationKind::link, parse_link_key(key_), get_detail(row.parent)};
    visit_({key, stored, make_count(1), row.parent});
  }

  void add_summands(const std::vector<Xattr>& xattrs) const {
    visit_({{inode_, EquationKind::xattr_count}, counted, make_count(xattrs.size())});
  }

  void add_tag(const QuotaDefinition& quota, const PartRow& part) const {
    add_quota_usage(quota, counted, Usage::make(part.contribution.direct), visit_);
    if (quota.state != QuotaState::enforced) return;
    const EquationKey key{quota.directory, EquationKind::quota_tags, get_detail(quota.id)};
    visit_({key, counted, {.file_count = part.contribution.direct.subdirectory_count}});
    // The home's part of a removed directory has no fragment.
    if (context_.shard == get_home_shard(inode_) && inode_ != quota.directory && !part.fragments.empty())
      visit_({key, stored});
  }

  void add_summands(const PartRow& part) const {
    for (const QuotaId id : part.quotas) {
      if (const QuotaDefinition* quota = find_quota(context_, id)) add_tag(*quota, part);
    }
    const ShardId shard = context_.shard;
    visit_({{inode_, EquationKind::direct_totals}, stored, part.contribution.direct});
    visit_({{inode_, EquationKind::nested_totals}, stored, part.contribution.nested});
    for (const PartRow::OwnedFragment& fragment : part.fragments) {
      add_fragment(counted, shard, fragment.range);
      visit_(
          {{inode_, EquationKind::entry_count, get_detail(shard)}, stored, make_count(fragment.entry_count)});
    }
    if (part.is_unreported) visit_({{inode_, EquationKind::report_index, get_detail(shard)}, counted});
    add_contribution(counted, shard, part.contribution);
    if (shard == get_home_shard(inode_) && has_reported_totals(inode_))
      visit_({{inode_, EquationKind::recursive_totals}, counted, sum_contribution(part.contribution)});
  }

  void add_summands(const DirectoryRow& row) const {
    visit_({{inode_, EquationKind::directory_row, get_detail(RowKind::directory)}, stored});
    if (inode_ != root_inode)
      visit_({{inode_, EquationKind::directory_name, hash_directory_name(inode_, row.name)}, stored});
    for (const DirectoryRow::Contributor& contributor : row.contributors) {
      add_contribution(stored, contributor.shard, contributor.accounted);
      if (contributor.shard != context_.shard && has_reported_totals(inode_))
        visit_({{inode_, EquationKind::recursive_totals}, counted, sum_contribution(contributor.accounted)});
    }
  }

  void add_summands(const Layout& layout) const {
    visit_({{inode_, EquationKind::directory_row, get_detail(RowKind::layout)}, stored});
    for (const Fragment& fragment : layout.fragments) add_fragment(stored, fragment.shard, fragment.range);
  }

  void add_summands(std::monostate /*unreported*/) const {
    visit_({{inode_, EquationKind::report_index, get_detail(context_.shard)}, stored});
  }

  void add_live_bytes(EquationSide side, std::string_view object_key, std::uint64_t byte_count) const {
    visit_({{parse_inode_key(object_key), EquationKind::live_bytes, get_detail(context_.shard),
             hash_key(object_key)},
            side,
            make_count(byte_count)});
  }

  void add_summands(const ChunkRow& row) const {
    for (const Extent& extent : row.extents) {
      if (const auto* piece = std::get_if<PieceSource>(&extent.source))
        add_live_bytes(counted, make_object_key(get_object_key(inode_, piece->object)), extent.range.length);
    }
  }

  void add_summands(const ObjectRow& row) const {
    if (row.death.has_value() != (row.live_bytes == 0)) add_malformed_row();
    add_live_bytes(stored, key_, row.live_bytes);
    if (row.pending_work == WorkKind::none) return;
    const std::string work_key = make_work_key(row.pending_work).append(key_.substr(1));
    visit_({{inode_, EquationKind::object_work, get_detail(context_.shard), hash_key(work_key)}, counted});
  }

  std::string_view key_;
  InodeId inode_;
  const ImageContext& context_;
  absl::FunctionRef<void(const Summand&)> visit_;
};

}  // namespace

void for_each_summand(std::string_view key, std::string_view value, const ImageContext& context,
                      absl::FunctionRef<void(const Summand&)> visit) {
  switch (static_cast<RowKind>(key.front())) {
    case RowKind::entry:
      return SummandExtractor{key, context, visit}.extract<EntryRow>(value);
    case RowKind::inode:
      return SummandExtractor{key, context, visit}.extract<InodeRow>(value);
    case RowKind::link:
      return SummandExtractor{key, context, visit}.extract<LinkRow>(value);
    case RowKind::xattrs:
      return SummandExtractor{key, context, visit}.extract<std::vector<Xattr>>(value);
    case RowKind::part:
      return SummandExtractor{key, context, visit}.extract<PartRow>(value);
    case RowKind::directory:
      return SummandExtractor{key, context, visit}.extract<DirectoryRow>(value);
    case RowKind::layout:
      return SummandExtractor{key, context, visit}.extract<Layout>(value);
    case RowKind::unreported:
      return SummandExtractor{key, context, visit}.extract<std::monostate>(value);
    case RowKind::chunk:
      return SummandExtractor{key, context, visit}.extract<ChunkRow>(value);
    case RowKind::object:
      return SummandExtractor{key, context, visit}.extract<ObjectRow>(value);
    case RowKind::usage:
      return extract_usage_row(key, value, context, visit);
    case RowKind::pending_work:
      if (key.size() < 2 || !is_object_work(parse_work_kind(key))) return;
      return visit(
          {{parse_work_inode(key), EquationKind::object_work, get_detail(context.shard), hash_key(key)},
           stored});
    default:
      return;
  }
}

EquationBalance make_balance(const Summand& summand) {
  EquationBalance balance{.key = summand.key, .parent = summand.parent, .name = std::string{summand.name}};
  (summand.side == counted ? balance.counted : balance.stored) = summand.amount;
  return balance;
}

void EquationBalance::add(const EquationBalance& other) {
  key = other.key;
  counted.add(other.counted);
  stored.add(other.stored);
  // The greatest location wins, so that a report does not depend on the order of the pages.
  if (std::tie(other.name, other.parent) > std::tie(name, parent)) {
    parent = other.parent;
    name = other.name;
  }
}

std::uint64_t hash_equation_key(const EquationKey& key) {
  const std::array words{get_detail(key.inode), get_detail(key.kind), key.first_detail, key.second_detail};
  return XXH3_64bits(words.data(), sizeof(words));
}

std::uint64_t compute_sketch_term(std::uint64_t key_hash, const Summand& summand) {
  // Arbitrary odd weights. Multiplication by an odd number maps no difference to zero.
  const Counts& amount = summand.amount;
  const std::uint64_t weighted_sum =
      static_cast<std::uint64_t>(amount.file_count) +
      (static_cast<std::uint64_t>(amount.subdirectory_count) * 0x6B1F'83D5'42A9'C7E1U) +
      (amount.bytes.low * 0xD3A7'5C09'E84B'1F63U) +
      (static_cast<std::uint64_t>(amount.bytes.high) * 0x2E95'B7C3'70D1'A45BU);
  const std::uint64_t term = (key_hash | 1U) * weighted_sum;
  return summand.side == counted ? term : -term;
}

}  // namespace fieldlock
