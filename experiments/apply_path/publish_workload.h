#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "common/base/codec.h"
#include "server/storage/change_batch.h"
#include "server/storage/store.h"

namespace fieldlock {

/// Generates the log entries of publishing files: create a temporary name, set the size, rename.
class PublishWorkload {
 public:
  static constexpr std::size_t shard_count = 64;
  static constexpr std::size_t hot_shard_count = 8;

  /// Returns the entries of at least `file_count` more files.
  std::vector<ShardCheckpoint> generate_checkpoint(std::uint64_t file_count) {
    std::vector<ShardCheckpoint> checkpoints(shard_count);
    for (std::size_t shard = 0; shard < shard_count; ++shard)
      checkpoints[shard].shard = static_cast<ShardId>(shard);
    for (const std::uint64_t end = file_count_ + file_count; file_count_ < end;) {
      const bool is_hot = random_() % 5 != 0;
      publish_files(checkpoints[random_() % (is_hot ? hot_shard_count : shard_count)], 1 + (random_() % 10));
    }
    return checkpoints;
  }

  /// Returns the key of a name that has not been used.
  std::string make_entry_key(ShardId shard, std::string_view suffix) {
    const std::uint64_t directory =
        (std::uint64_t{std::to_underlying(shard)} << 52U) + (file_count_ / 2'000'000);
    return make_key('E', directory) + make_key('\0', random_()).substr(3) +
           fmt::format("cutout_tract{:04}_patch{:03}_visit{:08}_det{:03}{}", random_() % 20, random_() % 100,
                       file_count_ / 200, random_() % 189, suffix);
  }

  [[nodiscard]] std::uint64_t get_file_count() const { return file_count_; }
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  /// Keys and values, with one byte for each length and kind.
  [[nodiscard]] std::uint64_t get_raw_byte_count() const { return raw_byte_count_; }

 private:
  using Entry = std::map<std::string, std::pair<ChangeKind, std::string>>;

  static std::string make_key(char tag, std::uint64_t number) {
    std::string key{tag};
    for (unsigned shift = 64; shift != 0; shift -= 8) key.push_back(static_cast<char>(number >> (shift - 8)));
    return key;
  }

  std::string make_inode_value(std::uint64_t size) {
    const std::uint64_t time_ns = 1'800'000'000'000'000'000 + (file_count_ * 20'000);
    return encode(std::vector<std::uint64_t>{1, 0644, 1000, 1000, 1, size, time_ns,
                                             time_ns + (random_() % 9'000'000),
                                             time_ns + (random_() % 9'000'000), inode_counts_[0], time_ns});
  }

  void publish_files(ShardCheckpoint& checkpoint, std::uint64_t file_count) {
    using enum ChangeKind;
    const auto shard = std::to_underlying(checkpoint.shard);
    std::array<Entry, 3> entries;
    for (std::uint64_t index = 0; index < file_count; ++index, ++file_count_) {
      const std::uint64_t inode = (std::uint64_t{shard} << 52U) + ++inode_counts_.at(shard);
      const std::string temporary_key = make_entry_key(checkpoint.shard, ".fits.tmp");
      const std::string client_key = make_key('R', (random_() % 5000) * 0x9E3779B97F4A7C15);
      entries[0][temporary_key] = {insert, make_key('f', inode)};
      entries[2][temporary_key] = {erase, {}};
      entries[2][make_entry_key(checkpoint.shard, ".fits")] = {insert, make_key('f', inode)};
      for (std::uint64_t step = 0; step < entries.size(); ++step) {
        Entry& entry = entries.at(step);
        entry[make_key('I', inode)] = {step == 0 ? insert : put,
                                       make_inode_value(step * (random_() % 50'000'000))};
        entry["C"] = {put, make_inode_value(file_count_)};
        const std::string result_key = client_key + make_key('\0', (file_count_ * 3) + step).substr(1);
        entry[result_key] = {insert, make_key('r', inode) + make_key('t', file_count_)};
        entries.at(std::min<std::uint64_t>(step + 1, 2)).try_emplace(result_key, erase, "");
        if (step == 2) pending_results_.at(shard).push_back(result_key);
      }
    }
    auto& pending = pending_results_.at(shard);
    const auto expired_end = pending.end() - static_cast<std::ptrdiff_t>(file_count);
    std::for_each(pending.begin(), expired_end,
                  [&](const std::string& key) { entries[0][key] = {erase, {}}; });
    pending.erase(pending.begin(), expired_end);
    for (const Entry& entry : entries) checkpoint.payloads.push_back(encode_entry(entry));
  }

  SharedBytes encode_entry(const Entry& entry) {
    for (const auto& [key, change] : entry) {
      builder_.add({.kind = change.first, .key = key, .value = change.second});
      raw_byte_count_ += key.size() + change.second.size() + 3;
    }
    change_count_ += entry.size();
    return builder_.finish();
  }

  std::mt19937_64 random_{1};
  ChangeBatchBuilder builder_;
  std::array<std::uint64_t, shard_count> inode_counts_{};
  std::array<std::vector<std::string>, shard_count> pending_results_;
  std::uint64_t file_count_ = 0;
  std::uint64_t change_count_ = 0;
  std::uint64_t raw_byte_count_ = 0;
};

}  // namespace fieldlock
