#include "cli/recovery/tree_repair.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "server/namespace/step_applier.h"
#include "server/namespace/usage_rows.h"
#include "server/totals/directory_sums.h"

namespace fieldlock {
namespace {

constexpr std::uint16_t private_directory_mode = 0700;

/// A surviving name of an inode.
struct Link {
  InodeId parent{};
  std::string name;
  EntryRow entry;
};

struct Directory {
  Layout layout;
  bool is_recreated = false;
  InodeId parent{};  ///< Zero until it has a name.
  std::string name;
  std::uint32_t depth = 0;  ///< 1 for the root. Zero until its ancestors are known to lead there.
  std::map<ShardId, PartRow> parts;
};

class TreeRepairer {
 public:
  TreeRepairer(const SurvivingCopies& copies, ScratchDatabase& scratch, ShardTables& output,
               const TreeRepairOptions& options)
      : copies_(copies), scratch_(scratch), output_(output), options_(options) {}

  TreeRepairResult run_repair() {
    for (const ShardId shard : copies_.list_shards()) load_layouts(shard);
    for (const ShardId shard : copies_.list_shards()) index_names(shard);
    name_directories();
    attach_directories();
    for (const ShardId shard : copies_.list_shards()) write_files(shard);
    report_dropped_names();
    write_directories();
    write_quotas();
    return result_;
  }

 private:
  // The scratch database has each Link under 'n' and its inode. 'm' marks the misplaced entries.
  static std::string make_links_prefix(InodeId inode) { return 'n' + make_key(RowKind::inode, inode); }

  [[nodiscard]] std::vector<Link> read_links(InodeId inode, FileType type) const {
    std::vector<Link> links;
    const std::string prefix = make_links_prefix(inode);
    scratch_.scan(prefix, make_prefix_end_key(prefix), [&](std::string_view /*key*/, std::string_view value) {
      if (auto link = decode_row<Link>(value); link.entry.type == type) links.push_back(std::move(link));
      return true;
    });
    return links;
  }

  [[nodiscard]] std::optional<InodeRow> read_inode(InodeId inode) const {
    return copies_.read_row<InodeRow>(get_home_shard(inode), make_key(RowKind::inode, inode));
  }

  void report_repair(RepairKind kind, InodeId parent, std::string path) const {
    for (; parent != root_inode; parent = directories_.at(parent).parent)
      path.insert(0, directories_.at(parent).name + '/');
    options_.on_repair({kind, '/' + path});
  }

  void load_layouts(ShardId shard) {
    const std::uint64_t allocator_end =
        copies_.read_row<std::uint64_t>(shard, make_key(RowKind::allocator)).value_or(0);
    result_.allocator_end = std::max(result_.allocator_end, allocator_end);
    scan_rows(copies_.get_rows(shard), RowKind::layout, [&](std::string_view key, std::string_view value) {
      directories_[parse_inode_key(key)].layout = decode_row<Layout>(value);
    });
  }

  Directory& find_or_recreate_directory(InodeId inode) {
    const auto [position, is_new] = directories_.try_emplace(inode);
    if (is_new)
      position->second = {.layout = {.fragments = {{.shard = get_home_shard(inode)}}}, .is_recreated = true};
    return position->second;
  }

  /// A split moves entries between shards, so copies of different times can both have one. That of the
  /// layout's shard prevails.
  bool is_duplicate_entry(ShardId shard, std::string_view key) {
    const Layout& layout = find_or_recreate_directory(parse_inode_key(key)).layout;
    const ShardId owner = layout.find_fragment(parse_entry_key(key).name_hash).shard;
    if (owner == shard) return false;
    const std::string mark_key = 'm' + std::string{key};
    if (find_value(copies_.get_rows(owner), key) || find_value(scratch_, mark_key)) return true;
    scratch_.put_bytes(mark_key, {});
    return false;
  }

  void index_names(ShardId shard) {
    scan_rows(copies_.get_rows(shard), RowKind::entry, [&](std::string_view key, std::string_view value) {
      if (is_duplicate_entry(shard, key)) return;
      const Link link{parse_inode_key(key), parse_entry_key(key).name, decode_row<EntryRow>(value)};
      scratch_.put_bytes(make_links_prefix(link.entry.inode).append(key), encode(link));
      // The shard that allocated a number may be lost.
      for (const InodeId inode : {link.parent, link.entry.inode})
        result_.allocator_end = std::max(result_.allocator_end, get_inode_counter(inode) + 1);
    });
  }

  /// Gives each directory one of its names, preferably the one that its own rows record.
  void name_directories() {
    for (auto& [inode, directory] : directories_) {
      std::vector<Link> links = read_links(inode, FileType::directory);
      if (links.empty()) continue;
      auto link = links.begin();
      if (links.size() > 1 && !directory.is_recreated) {
        const InodeId parent = read_inode(inode).value().link.parent;
        const std::string name = read_directory_row(inode).name;
        link = std::ranges::max_element(links, {}, [&](const Link& other) {
          return std::pair{other.parent == parent, other.name == name};
        });
      }
      directory.parent = link->parent;
      directory.name = std::move(link->name);
    }
    Directory& root = find_or_recreate_directory(root_inode);
    root.parent = root_inode;
    root.depth = 1;
  }

  [[nodiscard]] DirectoryRow read_directory_row(InodeId inode) const {
    return copies_.read_row<DirectoryRow>(get_home_shard(inode), make_key(RowKind::directory, inode))
        .value_or(DirectoryRow{.mtime_ns = options_.time_ns, .atime_ns = options_.time_ns});
  }

  /// Returns a new name for `inode` in the directory of orphans, and reports it.
  Link adopt_orphan(InodeId inode, FileType type) {
    if (orphan_directory_ == InodeId{}) {
      const ShardId shard = get_home_shard(root_inode);
      orphan_directory_ = make_inode_id(shard, shard, result_.allocator_end++);
      Directory& directory = find_or_recreate_directory(orphan_directory_);
      directory.parent = root_inode;
      directory.name = options_.orphan_directory_name;
      directory.depth = 2;
    }
    Link link{orphan_directory_, std::to_string(std::to_underlying(inode)), {inode, type}};
    report_repair(RepairKind::orphan, link.parent, link.name);
    return link;
  }

  /// Sets every depth. A directory without a name becomes an orphan, and so does one in each cycle.
  void attach_directories() {
    constexpr std::uint32_t visiting = std::numeric_limits<std::uint32_t>::max();
    for (const InodeId start : directories_ | std::views::keys) {
      std::vector<Directory*> chain;
      InodeId inode = start;
      while (directories_.at(inode).depth == 0) {
        Directory& directory = *chain.emplace_back(&directories_.at(inode));
        directory.depth = visiting;
        if (directory.parent == InodeId{} || directories_.at(directory.parent).depth == visiting) {
          Link link = adopt_orphan(inode, FileType::directory);
          directory.parent = link.parent;
          directory.name = std::move(link.name);
        }
        inode = directory.parent;
      }
      std::uint32_t depth = directories_.at(inode).depth;
      for (Directory* directory : chain | std::views::reverse) directory->depth = ++depth;
    }
  }

  /// Returns the part with the surviving one's version and times, and with only the counts of this repair.
  PartRow& get_part(InodeId inode, ShardId shard) {
    Directory& directory = directories_.at(inode);
    const auto [position, is_new] = directory.parts.try_emplace(shard);
    PartRow& part = position->second;
    if (!is_new) return part;
    if (const auto surviving = copies_.read_row<PartRow>(shard, make_key(RowKind::part, inode))) {
      part.contribution = surviving->contribution;
      part.contribution.direct = part.contribution.nested = {};
    }
    for (const Fragment& fragment : directory.layout.fragments) {
      if (fragment.shard == shard) part.fragments.push_back({fragment.range});
    }
    return part;
  }

  void write_entry(const Link& link) {
    const std::uint64_t name_hash =
        hash_name(copies_.get_cluster_map().name_hash_seed, link.parent, link.name);
    const ShardId shard = directories_.at(link.parent).layout.find_fragment(name_hash).shard;
    PartRow& part = get_part(link.parent, shard);
    ++part.find_fragment(name_hash)->entry_count;
    count_entry(part.contribution, link.entry, 1);
    output_.put_row(shard, make_entry_key(link.parent, name_hash, link.name), link.entry);
    options_.on_progress(++entry_count_);
  }

  /// Makes each of `links` a link of `inode`, so that both names of a partly lost rename remain.
  void write_links(InodeId inode, InodeRow& row, std::vector<Link>& links) {
    std::ranges::sort(links, {}, [&](const Link& link) {
      return std::tuple{link.entry.link_id != row.oldest_link_id, link.parent != row.link.parent,
                        link.entry.link_id};
    });
    const ShardId home = get_home_shard(inode);
    const std::uint64_t last_id = links.size() - 1;
    for (std::uint64_t id = 0; id <= last_id; ++id) {
      Link& link = links[id];
      link.entry.link_id = id;
      write_entry(link);
      // The inode's shard counts its bytes, and any link can inherit them.
      if (row.type == FileType::file)
        get_part(link.parent, home).contribution.direct.bytes.add(id == 0 ? row.size.size : 0);
      if (id != 0)
        output_.put_row(home, make_link_key(inode, id),
                        LinkRow{link.parent, id - 1, id < last_id ? id + 1 : 0});
    }
    row.link.link_count = static_cast<std::uint32_t>(links.size());
    row.link.parent = links.front().parent;
    row.oldest_link_id = 0;
    row.first_extra_link_id = std::min<std::uint64_t>(last_id, 1);
    row.last_extra_link_id = last_id;
  }

  void write_files(ShardId shard) {
    scan_rows(copies_.get_rows(shard), RowKind::inode, [&](std::string_view key, std::string_view value) {
      auto row = decode_row<InodeRow>(value);
      result_.latest_change_time_ns = std::max(
          {result_.latest_change_time_ns, row.link.ctime_ns, row.ownership.ctime_ns, row.size.ctime_ns});
      if (row.type == FileType::directory) return;
      // A removed file that was still open stays removed.
      if (row.link.link_count != 0) {
        const InodeId inode = parse_inode_key(key);
        std::vector<Link> links = read_links(inode, row.type);
        if (links.empty()) {
          links.push_back(adopt_orphan(inode, row.type));
        } else if (links.size() != row.link.link_count) {
          for (const Link& link : links)
            report_repair(RepairKind::changed_link_count, link.parent, link.name);
        }
        write_links(inode, row, links);
      }
      output_.put_row(shard, key, row);
    });
  }

  [[nodiscard]] bool is_kept(const Link& link) const {
    if (link.entry.type == FileType::directory) {
      const auto directory = directories_.find(link.entry.inode);
      return directory != directories_.end() && directory->second.parent == link.parent &&
             directory->second.name == link.name;
    }
    const std::optional<InodeRow> row = read_inode(link.entry.inode);
    return row && row->type == link.entry.type && row->link.link_count != 0;
  }

  void report_dropped_names() const {
    scratch_.scan("n", "o", [&](std::string_view /*key*/, std::string_view value) {
      if (const auto link = decode_row<Link>(value); !is_kept(link))
        report_repair(RepairKind::dropped_name, link.parent, link.name);
      return true;
    });
  }

  void write_directory(InodeId inode, Directory& directory) {
    const ShardId home = get_home_shard(inode);
    DirectoryRow row = read_directory_row(inode);
    row.name = directory.name;
    row.skip_pointer = {};
    if (row.contributors.empty()) row.contributors = {{home}};
    for (const DirectoryRow::Contributor& contributor : row.contributors) get_part(inode, contributor.shard);
    for (const Fragment& fragment : directory.layout.fragments) get_part(inode, fragment.shard);
    for (const auto& [shard, part] : std::exchange(directory.parts, {})) {
      if (row.find_contributor(shard) == nullptr) row.contributors.push_back({shard});
      row.find_contributor(shard)->accounted = part.contribution;
      output_.put_row(shard, make_key(RowKind::part, inode), part);
    }
    InodeRow inode_row = read_inode(inode).value_or(
        make_inode(FileType::directory, {}, {.mode = private_directory_mode}, options_.time_ns));
    inode_row.link.parent = directory.parent;
    output_.put_row(home, make_key(RowKind::inode, inode), inode_row);
    output_.put_row(home, make_key(RowKind::directory, inode), row);
    output_.put_row(home, make_key(RowKind::layout, inode), directory.layout);
    if (inode == root_inode) return;
    write_entry(
        {directory.parent, directory.name, {inode, FileType::directory, 0, sum_recursive_totals(row)}});
    if (directory.is_recreated && inode != orphan_directory_)
      report_repair(RepairKind::recreated_directory, directory.parent, directory.name);
  }

  /// Writes the deepest first, because an entry has the totals of its subdirectory.
  void write_directories() {
    std::vector<std::pair<std::uint32_t, InodeId>> order;
    order.reserve(directories_.size());
    for (const auto& [inode, directory] : directories_) order.emplace_back(directory.depth, inode);
    std::ranges::sort(order, std::greater{});
    for (const InodeId inode : order | std::views::values) write_directory(inode, directories_.at(inode));
  }

  /// No part has a tag, so the restored cluster counts each quota anew.
  void write_quotas() {
    if (std::ranges::count(copies_.list_shards(), quota_manager_shard) == 0) return;
    scan_rows(copies_.get_rows(quota_manager_shard), RowKind::usage,
              [&](std::string_view key, std::string_view value) {
                if (parse_usage_row_kind(key) != UsageRowKind::definition) return;
                auto quota = decode_row<QuotaDefinition>(value);
                if (std::exchange(quota.state, QuotaState::counting) != QuotaState::removed)
                  output_.put_row(quota_manager_shard, key, quota);
              });
  }

  const SurvivingCopies& copies_;
  ScratchDatabase& scratch_;
  ShardTables& output_;
  const TreeRepairOptions& options_;
  std::map<InodeId, Directory> directories_;
  InodeId orphan_directory_{};
  std::uint64_t entry_count_ = 0;
  TreeRepairResult result_{.allocator_end = get_inode_counter(root_inode) + 1};
};

}  // namespace

TreeRepairResult repair_tree(const SurvivingCopies& copies, ScratchDatabase& scratch, ShardTables& output,
                             const TreeRepairOptions& options) {
  return TreeRepairer{copies, scratch, output, options}.run_repair();
}

}  // namespace fieldlock
