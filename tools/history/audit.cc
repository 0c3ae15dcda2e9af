#include "history/audit.h"

#include <fmt/format.h>

namespace fieldlock::history {
namespace {

/// The final reads of one directory.
struct DirectoryReads {
  std::vector<const DirectoryEntry*> entries;
  std::optional<std::string_view> next_cursor;
  const Call* last_page = nullptr;  ///< Set once the listing is complete.
  const Call* stat = nullptr;
  const Call* totals = nullptr;
};

/// Counts from listings. Bytes are bounded, because a listing does not show which link of a file is the
/// oldest.
struct Recount {
  std::uint64_t file_count = 0;
  std::uint64_t subdirectory_count = 0;
  std::uint64_t min_byte_count = 0;
  std::uint64_t max_byte_count = 0;
  bool has_sizes = true;
  bool is_complete = true;

  void add_entry(const Attributes& entry) {
    ++(entry.type == FileType::directory ? subdirectory_count : file_count);
    if (entry.type != FileType::file) return;
    has_sizes = has_sizes && entry.size;
    const std::uint64_t size = entry.size ? entry.size->size : 0;
    max_byte_count += size;
    if (entry.link && entry.link->link_count == 1) min_byte_count += size;
  }

  void add_subtree(const Recount& other) {
    file_count += other.file_count;
    subdirectory_count += other.subdirectory_count;
    min_byte_count += other.min_byte_count;
    max_byte_count += other.max_byte_count;
    has_sizes = has_sizes && other.has_sizes;
    is_complete = is_complete && other.is_complete;
  }
};

class Audit {
 public:
  explicit Audit(Report& report) : report_(report) {}

  void add_read(const Call& call, InodeId subject, bool is_quiet) {
    if (const auto* page = std::get_if<ListReply>(call.reply)) add_page(call, *page, directories_[subject]);
    const auto* stat = std::get_if<StatReply>(call.reply);
    if (stat != nullptr && stat->attributes.dirstat) directories_[subject].stat = &call;
    if (is_quiet && std::holds_alternative<TotalsReply>(*call.reply)) directories_[subject].totals = &call;
  }

  /// Returns whether the whole tree was listed.
  bool check_directories() {
    const Recount tree = check_subtree(root_inode);
    for (const auto& [directory, reads] : directories_) {
      if (!subtrees_.contains(directory)) check_subtree(directory);
    }
    return tree.is_complete;
  }

  void check_whole_tree(const std::vector<InodeId>& existing_inodes) {
    const DirectoryReads& root = directories_.at(root_inode);
    std::uint64_t byte_count = 0;
    for (const auto& [inode, file] : names_) {
      const Attributes& attributes = *file.attributes;
      if (attributes.type == FileType::file && attributes.size) byte_count += attributes.size->size;
      if (!attributes.link && attributes.type != FileType::directory) continue;
      const std::uint64_t link_count = attributes.link ? attributes.link->link_count : 1;
      expect(link_count == file.name_count, *file.page, "inode {} has link count {} and {} names",
             std::to_underlying(inode), link_count, file.name_count);
    }
    for (const InodeId inode : existing_inodes) {
      expect(inode == root_inode || names_.contains(inode), *root.last_page,
             "inode {} exists and is not reachable from the root", std::to_underlying(inode));
    }
    if (root.totals == nullptr || !subtrees_.at(root_inode).has_sizes) return;
    const std::uint64_t total = std::get<TotalsReply>(*root.totals->reply).totals.byte_count;
    expect(total == byte_count, *root.totals, "{} bytes, but the files hold {}", total, byte_count);
  }

 private:
  struct ListedInode {
    const Attributes* attributes = nullptr;
    const Call* page = nullptr;
    std::uint64_t name_count = 0;
  };

  static void add_page(const Call& call, const ListReply& page, DirectoryReads& reads) {
    const std::string& cursor = std::get<List>(*call.request).cursor;
    if (!cursor.empty() && reads.next_cursor != cursor) return;
    if (cursor.empty()) reads.entries.clear();
    for (const DirectoryEntry& entry : page.entries) reads.entries.push_back(&entry);
    reads.next_cursor = page.cursor;
    reads.last_page = page.cursor ? nullptr : &call;
  }

  template <class... Arguments>
  void expect(bool condition, const Call& call, fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    ++report_.get_counts(Check::audit).case_count;
    if (condition) return;
    report_.add_violation(
        Check::audit, call.record_index,
        describe_call(call) + ": " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  template <class Counts>
  void compare(const Call& call, const Counts& counts, const Recount& recount) {
    const bool has_bytes = !recount.has_sizes || (recount.min_byte_count <= counts.byte_count &&
                                                  counts.byte_count <= recount.max_byte_count);
    expect(counts.file_count == recount.file_count &&
               counts.subdirectory_count == recount.subdirectory_count && has_bytes,
           call, "{} files, {} subdirectories and {} bytes, but the listings show {}, {} and {} to {}",
           counts.file_count, counts.subdirectory_count, counts.byte_count, recount.file_count,
           recount.subdirectory_count, recount.min_byte_count, recount.max_byte_count);
  }

  Recount check_subtree(InodeId directory) {
    const auto [known, is_new] = subtrees_.try_emplace(directory);
    if (!is_new) return known->second;
    const auto position = directories_.find(directory);
    if (position == directories_.end() || position->second.last_page == nullptr) {
      return known->second = {.is_complete = false};
    }
    const DirectoryReads& reads = position->second;
    Recount recount;
    for (const DirectoryEntry* entry : reads.entries) {
      recount.add_entry(entry->attributes);
      ++names_.try_emplace(entry->attributes.inode, ListedInode{&entry->attributes, reads.last_page})
            .first->second.name_count;
    }
    if (reads.stat != nullptr) {
      const auto& statistics = std::get<StatReply>(*reads.stat->reply).attributes.dirstat;
      compare(*reads.stat, statistics.value_or(DirstatGroup{}), recount);
    }
    for (const DirectoryEntry* entry : reads.entries) {
      if (entry->attributes.type == FileType::directory)
        recount.add_subtree(check_subtree(entry->attributes.inode));
    }
    if (reads.totals != nullptr && recount.is_complete) {
      compare(*reads.totals, std::get<TotalsReply>(*reads.totals->reply).totals, recount);
    }
    return known->second = recount;
  }

  Report& report_;
  std::map<InodeId, DirectoryReads> directories_;
  std::map<InodeId, Recount> subtrees_;
  std::map<InodeId, ListedInode> names_;
};

/// Returns the inode of a directory read: from its handle, or else from the sweep.
InodeId find_directory(const Call& call, InodeId subject) {
  const Location& location =
      std::visit([](const auto& request) -> const Location& { return request.location; }, *call.request);
  return location.path.empty() ? location.base : subject;
}

Time find_last_change(const std::vector<Call>& calls, const CheckOptions& options) {
  Time last_change = options.recovery_time_ns;
  for (const Call& call : calls) {
    if (call.is_mutation() && call.may_have_applied()) last_change = std::max(last_change, call.end);
  }
  return last_change;
}

}  // namespace

void audit_final_state(const std::vector<Call>& calls, Sweep& sweep, const CheckOptions& options,
                       Report& report) {
  const Time last_change = find_last_change(calls, options);
  Audit audit{report};
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Call& call = calls[index];
    const InodeId directory = find_directory(call, sweep.get_subjects()[index]);
    if (call.start <= last_change || call.reply == nullptr || directory == InodeId{}) continue;
    audit.add_read(call, directory, call.start - options.quiet_duration_ns > last_change);
  }
  if (audit.check_directories()) audit.check_whole_tree(sweep.list_existing_inodes(last_change));
}

Report audit_tree(std::span<const HistoryRecord> records) {
  Report report;
  const std::vector<Call> calls = collect_calls(records, report);
  report.call_count = calls.size();
  Audit audit{report};
  for (const Call& call : calls) {
    const InodeId directory = find_directory(call, {});
    if (call.reply != nullptr && directory != InodeId{}) audit.add_read(call, directory, /*is_quiet=*/true);
  }
  if (audit.check_directories()) audit.check_whole_tree({});
  return report;
}

void require_checked_audit(const std::vector<Call>& calls, const Sweep& sweep, const CheckOptions& options,
                           Report& report) {
  const Time last_change = find_last_change(calls, options);
  bool has_listing = false;
  std::vector<const Call*> unchecked_reads;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const Call& call = calls[index];
    if (call.start <= last_change || call.reply == nullptr) continue;
    has_listing = has_listing || std::holds_alternative<ListReply>(*call.reply);
    if (!sweep.is_checked(index)) unchecked_reads.push_back(&call);
  }
  if (!has_listing || unchecked_reads.empty()) return;
  report.add_violation(Check::audit, unchecked_reads.front()->record_index,
                       fmt::format("{} reads of the final audit were not checked; the first is {}",
                                   unchecked_reads.size(), describe_call(*unchecked_reads.front())));
}

}  // namespace fieldlock::history
