#include "cli/maintenance/tree_scan.h"

#include <algorithm>
#include <deque>
#include <map>

#include "cli/maintenance/cut.h"

namespace fieldlock {
namespace {

using Verdict = ScannedEntry::Verdict;

constexpr std::size_t max_query_directory_count = 4096;
/// With more, no query continues until they are taken, which bounds the memory for a wide tree.
constexpr std::size_t max_pending_directory_count = 64 * 1024;
/// The more entries are sorted by their inodes together, the fewer other inodes lie between those.
constexpr std::size_t max_undecided_count = 1024 * 1024;
constexpr std::size_t max_worker_count = 32;

struct Directory {
  InodeId inode{};
  std::shared_ptr<const std::string> prefix;
};

struct UndecidedEntry {
  InodeId inode{};
  std::shared_ptr<const std::string> prefix;
  std::string name;
  FileType type = FileType::file;
};

/// The remaining pages of one FindQuery.
struct ShardWalk {
  ShardId shard{};
  std::vector<Directory> directories;  ///< Sorted.
  std::string begin;
};

class TreeScanner {
 public:
  TreeScanner(MaintenanceSession& session, TreeScan scan) : session_(session), scan_(std::move(scan)) {}

  Task<OrError<>> run_scan() {
    return cut_.run_with_cut([this] { return scan_cut(); });
  }

 private:
  Task<OrError<>> scan_cut() {
    OrError<> result = co_await cut_.resolve_transactions();
    if (!result) co_return result;
    session_.limit_row_rate(1);
    pending_.resize(cut_.get_shard_count());
    const FoundEntry& top = scan_.top;
    const bool may_match = scan_.filter.matches_entry(top.name, top.type);
    const std::vector<Directory> parent{{{}, top.prefix}};
    FindQuery::Result page{.row_count = 1};
    page.entries.push_back(
        {0, top.name, top.inode, top.type, may_match ? Verdict::undecided : Verdict::differs});
    result = co_await handle_page(parent, std::move(page));
    if (!result) co_return result;
    const std::size_t worker_count = std::min(session_.get_concurrency(), max_worker_count);
    co_return co_await session_.run_tasks(worker_count, worker_count,
                                          [this](std::size_t /*index*/) { return run_worker(); });
  }

  Task<OrError<>> run_worker() {
    while (true) {
      std::optional<Task<OrError<>>> task = take_task();
      if (!task && active_worker_count_ == 0) co_return {};
      if (!task) {
        co_await idle_workers_.wait(session_.get_scheduler());
        continue;
      }
      ++active_worker_count_;
      if (const OrError<> result = co_await *task; !result) co_return result;
      --active_worker_count_;
      idle_workers_.notify_all();
    }
  }

  std::optional<Task<OrError<>>> take_task() {
    // Under a rate limit, the inodes of one second are read together.
    const std::uint32_t max_rate = session_.get_options().max_entries_per_second;
    const std::size_t max_count =
        std::min<std::size_t>(max_undecided_count, max_rate != 0 ? max_rate : SIZE_MAX);
    if (match_groups_.empty() && undecided_.size() < max_count) {
      if (std::optional<ShardWalk> walk = take_walk()) return read_page(std::move(*walk));
      if (active_worker_count_ != 0) return std::nullopt;
    }
    if (match_groups_.empty()) group_undecided_entries();
    if (match_groups_.empty()) return std::nullopt;
    Task<OrError<>> task = match_group(std::move(match_groups_.front()));
    match_groups_.pop_front();
    return task;
  }

  /// The groups of the shards alternate, so that all servers work.
  void group_undecided_entries() {
    std::ranges::sort(undecided_, {}, &UndecidedEntry::inode);
    std::multimap<std::size_t, std::vector<UndecidedEntry>> groups_by_turn;
    for (auto group = groups_by_turn.end(); !undecided_.empty(); undecided_.pop_front()) {
      const bool is_same_shard =
          group != groups_by_turn.end() &&
          get_home_shard(group->second.front().inode) == get_home_shard(undecided_.front().inode);
      if (!is_same_shard || group->second.size() == MatchQuery::max_inode_count)
        group = groups_by_turn.insert({is_same_shard ? group->first + 1 : 0, {}});
      group->second.push_back(std::move(undecided_.front()));
    }
    for (auto& [turn, entries] : groups_by_turn) match_groups_.push_back(std::move(entries));
    if (!match_groups_.empty()) idle_workers_.notify_all();
  }

  /// The newest directories come first, so the walk is depth-first. The shards take turns.
  std::optional<ShardWalk> take_walk() {
    if (!unfinished_walks_.empty() && pending_count_ < max_pending_directory_count) {
      ShardWalk walk = std::move(unfinished_walks_.front());
      unfinished_walks_.pop_front();
      return walk;
    }
    if (pending_count_ == 0) return std::nullopt;
    while (pending_[next_shard_ % pending_.size()].empty()) ++next_shard_;
    const std::size_t shard = next_shard_++ % pending_.size();
    std::vector<Directory>& pending = pending_[shard];
    const auto first =
        pending.end() - std::min<std::ptrdiff_t>(std::ssize(pending), max_query_directory_count);
    ShardWalk walk{static_cast<ShardId>(shard),
                   {std::move_iterator{first}, std::move_iterator{pending.end()}}};
    pending.erase(first, pending.end());
    pending_count_ -= walk.directories.size();
    std::ranges::sort(walk.directories, {}, &Directory::inode);
    return walk;
  }

  void add_directory(ShardId shard, Directory directory) {
    // Only damage, which a scrub reports, can name another shard.
    if (std::to_underlying(shard) >= pending_.size()) return;
    pending_[std::to_underlying(shard)].push_back(std::move(directory));
    ++pending_count_;
  }

  Task<OrError<>> read_page(ShardWalk walk) {
    FindQuery query{
        {}, walk.begin, session_.limit_page_size(page_row_count_), scan_.filter, scan_.with_attributes};
    for (const Directory& directory : walk.directories) query.directories.push_back(directory.inode);
    OrError<FindQuery::Result> page = co_await cut_.query_shard(walk.shard, std::move(query));
    if (!page) co_return std::unexpected(page.error());
    for (const auto& [index, shard] : page->remote_parts) add_directory(shard, walk.directories.at(index));
    const std::optional<std::string> next_key = std::move(page->next_key);
    // A server discards the rest of a page whose matches exceed a reply.
    if (next_key) page_row_count_ = page->row_count + (page->row_count / 8) + 1;
    const OrError<> result = co_await handle_page(walk.directories, std::move(*page));
    if (next_key) unfinished_walks_.push_back({walk.shard, std::move(walk.directories), *next_key});
    co_return result;
  }

  Task<OrError<>> handle_page(const std::vector<Directory>& directories, FindQuery::Result page) {
    FoundBatch batch{.scanned_count = page.row_count};
    for (ScannedEntry& entry : std::exchange(page.entries, {})) {
      const std::shared_ptr<const std::string>& prefix = directories.at(entry.directory_index).prefix;
      if (entry.type == FileType::directory) {
        add_directory(
            get_home_shard(entry.inode),
            {entry.inode,
             entry.name.empty() ? prefix : std::make_shared<std::string>(*prefix + entry.name + '/')});
      }
      if (entry.verdict == Verdict::undecided) {
        undecided_.push_back({entry.inode, prefix, std::move(entry.name), entry.type});
      } else if (entry.verdict == Verdict::matches) {
        batch.entries.push_back({prefix, std::move(entry.name), entry.inode, entry.type, entry.attributes});
      }
    }
    idle_workers_.notify_all();
    co_return co_await scan_.on_batch(std::move(batch));
  }

  Task<OrError<>> match_group(std::vector<UndecidedEntry> entries) {
    const ShardId shard = get_home_shard(entries.front().inode);
    if (std::to_underlying(shard) >= cut_.get_shard_count()) co_return {};
    MatchQuery query{.filter = scan_.filter};
    for (const UndecidedEntry& entry : entries) query.inodes.push_back(entry.inode);
    const OrError<MatchQuery::Result> matches = co_await cut_.query_shard(shard, std::move(query));
    if (!matches) co_return std::unexpected(matches.error());
    if (matches->size() != entries.size())
      co_return make_failure("shard {} sent malformed rows", std::to_underlying(shard));
    FoundBatch batch;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      UndecidedEntry& entry = entries[index];
      if (const std::optional<FoundAttributes>& attributes = (*matches)[index])
        batch.entries.push_back(
            {std::move(entry.prefix), std::move(entry.name), entry.inode, entry.type, attributes});
    }
    co_return co_await scan_.on_batch(std::move(batch));
  }

  MaintenanceSession& session_;
  TreeScan scan_;
  Cut cut_{session_};
  std::vector<std::vector<Directory>> pending_;  ///< Indexed by the shard that has yet to list them.
  std::size_t pending_count_ = 0;
  std::size_t next_shard_ = 0;
  std::deque<ShardWalk> unfinished_walks_;
  std::deque<UndecidedEntry> undecided_;
  std::deque<std::vector<UndecidedEntry>> match_groups_;  ///< Each is sorted, and on one shard.
  std::uint32_t page_row_count_ = FindQuery::max_page_row_count;
  std::size_t active_worker_count_ = 0;
  WaitQueue idle_workers_;
};

}  // namespace

Task<OrError<>> scan_tree(MaintenanceSession& session, TreeScan scan) {
  TreeScanner scanner{session, std::move(scan)};
  co_return co_await scanner.run_scan();
}

}  // namespace fieldlock
