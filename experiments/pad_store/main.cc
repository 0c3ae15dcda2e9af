// Enlarges the stores of a stopped test cluster with the rows of files that no path reaches, some hundred
// times faster than a client could create them. See journal/store-memory.md.

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <span>
#include <thread>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/namespace/rows.h"
#include "server/storage/rocks_database.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/store_keys.h"

namespace fieldlock {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t files_per_directory = 1000;

/// The directories and files of one table of names and one of inodes.
struct Slice {
  ShardId shard{};
  std::uint64_t first_inode = 0;
  std::uint64_t file_count = 0;
};

void put_row(rocksdb::SstFileWriter& writer, const Slice& slice, std::string_view key,
             std::string_view value) {
  check(writer.Put(make_data_key(slice.shard, key), value).ok(), "a row is written");
}

void write_entries(rocksdb::SstFileWriter& writer, const Slice& slice) {
  std::mt19937_64 random{slice.first_inode};
  for (std::uint64_t first = 0; first < slice.file_count; first += files_per_directory) {
    std::vector<std::pair<std::string, std::string>> rows;
    for (std::uint64_t index = 0; index < files_per_directory; ++index) {
      const std::string name = fmt::format("korvath_exome_cohort_sample_{:07}_{:04}_{:08x}.bam",
                                           first / files_per_directory, index, random() >> 32U);
      rows.emplace_back(make_entry_key(InodeId{slice.first_inode + first}, random() % name_hash_end, name),
                        encode(EntryRow{InodeId{slice.first_inode + first + index}}));
    }
    std::ranges::sort(rows);
    for (const auto& [key, value] : rows) put_row(writer, slice, key, value);
  }
}

void write_inodes(rocksdb::SstFileWriter& writer, const Slice& slice) {
  for (std::uint64_t index = 0; index < slice.file_count; ++index) {
    InodeRow row;
    row.link.ctime_ns = static_cast<std::int64_t>(1'800'000'000'000'000'000 + (index / 16 * 100'003));
    row.ownership.ctime_ns = row.size.ctime_ns = row.size.mtime_ns = row.size.atime_ns = row.link.ctime_ns;
    put_row(writer, slice, make_key(RowKind::inode, InodeId{slice.first_inode + index}), encode(row));
  }
}

void pad_stores(const std::vector<std::string>& arguments) {
  check(arguments.size() > 3, "usage: pad_store SHARD_COUNT FILE_COUNT STORE_DIRECTORY...");
  const std::uint64_t shard_count = std::stoull(arguments[1]);
  const rocksdb::Options options = make_rocks_options(std::size_t{64} << 20U);
  // Far above the inode numbers that a server allocates, and those of another run.
  const std::uint64_t first_inode =
      (std::uint64_t{1} << 48U) + (std::uint64_t{std::random_device{}() >> 16U} << 32U);
  std::vector<std::string> paths;
  std::vector<std::jthread> threads;
  for (std::uint64_t shard = 0; shard < shard_count; ++shard) {
    const Slice slice{static_cast<ShardId>(shard), first_inode, std::stoull(arguments[2]) / shard_count};
    for (auto* write_rows : {write_entries, write_inodes}) {
      threads.emplace_back(
          [=, path = paths.emplace_back(fmt::format("{}/pad-{}", arguments[3], paths.size()))] {
            rocksdb::SstFileWriter writer{rocksdb::EnvOptions{options}, options};
            check(writer.Open(path).ok(), "a table opens");
            write_rows(writer, slice);
            check(writer.Finish().ok(), "a table is finished");
          });
    }
  }
  threads.clear();
  for (const std::string& directory : std::span{arguments}.subspan(3)) {
    RocksDatabase database{directory, make_rocks_options(std::size_t{64} << 20U)};
    std::vector<std::string> links;
    for (const std::string& path : paths)
      fs::create_hard_link(path, links.emplace_back(database.make_staging_path()));
    database.ingest_files(links);
  }
  for (const std::string& path : paths) fs::remove(path);
}

}  // namespace
}  // namespace fieldlock

int main(int argument_count, char** arguments) {
  const std::span span{arguments, static_cast<std::size_t>(argument_count)};
  fieldlock::pad_stores({span.begin(), span.end()});
}
