// Writes the backup of a synthetic tree to standard output: DIRECTORY_COUNT directories of 1,000 files under
// the root. A restore of it fills a cluster much faster than creates do.

#include <algorithm>
#include <iostream>
#include <map>
#include <random>

#include "cli/maintenance/backup_file.h"
#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

constexpr std::uint32_t shard_count = 32;
constexpr std::int64_t directory_file_count = 1000;
constexpr std::uint64_t name_hash_seed = 0;

/// Two passes over the same random sizes let the root, whose key is the lowest, come first.
class TreeWriter {
 public:
  void write_tree(std::uint64_t directory_count) {
    const std::uint64_t allocator_end = get_counter(directory_count);
    require_success(writer_.write_header(
        {store_format_version, 1, time_ns_, shard_count, name_hash_seed, allocator_end}));
    write_root(directory_count);
    for (std::uint64_t index = 0; index < directory_count; ++index) write_subdirectory(index);
    for (auto& [stream, builder] : builders_)
      require_success(writer_.write_block({stream.first, stream.second, builder.compress_rows()}));
    require_success(writer_.write_trailer());
  }

 private:
  using Entries = std::map<std::string, EntryRow>;

  static void require_success(const auto& result) { check(result.has_value(), "the output is writable"); }
  static std::uint64_t get_counter(std::uint64_t index) { return 2 + (index * (directory_file_count + 1)); }
  static std::string get_name(std::uint64_t index) { return fmt::format("run-{}", index); }
  static InodeId get_directory(std::uint64_t index) {
    const auto shard = static_cast<ShardId>(index % shard_count);
    return make_inode_id(shard, shard, get_counter(index));
  }

  static std::vector<std::uint64_t> draw_sizes(std::uint64_t index) {
    std::vector<std::uint64_t> sizes(directory_file_count);
    std::ranges::generate(sizes, std::mt19937{static_cast<std::uint32_t>(index)});
    return sizes;
  }

  static Counts count_files(std::uint64_t index) {
    Counts counts{.file_count = directory_file_count};
    for (const std::uint64_t size : draw_sizes(index)) counts.bytes.add(size);
    return counts;
  }

  static void add_entry(Entries& entries, InodeId directory, const std::string& name, const EntryRow& entry) {
    entries.emplace(make_entry_key(directory, hash_name(name_hash_seed, directory, name), name), entry);
  }

  void add_row(InodeId inode, const std::string& key, const auto& row) {
    const std::pair stream{get_home_shard(inode), static_cast<RowKind>(key.front())};
    RowBlockBuilder& builder = builders_[stream];
    builder.add_row(key, encode(row));
    if (builder.is_full())
      require_success(
          writer_.write_block({stream.first, stream.second, std::exchange(builder, {}).compress_rows()}));
  }

  void add_inode(InodeId inode, FileType type, InodeId parent, std::uint64_t size = 0) {
    time_ns_ += static_cast<std::int64_t>(random_() % 100'000);
    InodeRow row{.type = type, .ownership = {1000, 100, 0755, time_ns_}, .link = {1, parent, time_ns_}};
    if (type == FileType::file) row.size = {size, time_ns_, time_ns_, time_ns_};
    add_row(inode, make_key(RowKind::inode, inode), row);
  }

  void add_directory(InodeId directory, const std::string& name, const Entries& entries,
                     const Contribution& contribution) {
    const ShardId shard = get_home_shard(directory);
    for (const auto& [key, entry] : entries) add_row(directory, key, entry);
    add_row(directory, make_key(RowKind::directory, directory), DirectoryRow{name, {{shard}}});
    add_row(directory, make_key(RowKind::layout, directory), Layout{{{HashRange{}, shard}}});
    add_row(directory, make_key(RowKind::part, directory),
            PartRow{{{HashRange{}, entries.size()}}, contribution});
  }

  void write_root(std::uint64_t directory_count) {
    Entries entries;
    Contribution contribution{.version = 1};
    for (std::uint64_t index = 0; index < directory_count; ++index) {
      const VersionedTotals totals{1, count_files(index)};
      add_entry(entries, root_inode, get_name(index), {get_directory(index), FileType::directory, 0, totals});
      ++contribution.direct.subdirectory_count;
      contribution.nested.add(totals.counts);
    }
    add_inode(root_inode, FileType::directory, root_inode);
    add_directory(root_inode, {}, entries, contribution);
  }

  void write_subdirectory(std::uint64_t index) {
    const InodeId directory = get_directory(index);
    add_inode(directory, FileType::directory, root_inode);
    Entries entries;
    for (const std::uint64_t size : draw_sizes(index)) {
      const InodeId inode{std::to_underlying(directory) + entries.size() + 1};
      add_inode(inode, FileType::file, directory, size);
      add_entry(entries, directory, fmt::format("sample-{:08x}-{}.bam", random_() >> 32U, entries.size()),
                {inode});
    }
    add_directory(directory, get_name(index), entries, {.version = 1, .direct = count_files(index)});
  }

  BackupWriter writer_{std::cout};
  std::map<std::pair<ShardId, RowKind>, RowBlockBuilder> builders_;
  std::mt19937_64 random_{1};
  std::int64_t time_ns_ = 1'800'000'000'000'000'000;
};

}  // namespace
}  // namespace fieldlock

int main(int argument_count, char** arguments) {
  fieldlock::check(argument_count == 2, "the only argument is DIRECTORY_COUNT");
  fieldlock::TreeWriter{}.write_tree(std::stoull(arguments[1]));
}
