// Measures what one follower spends on each published file. See journal/apply-path.md.

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <span>
#include <thread>

#include "apply_path/publish_workload.h"
#include "common/base/check.h"
#include "process_usage.h"
#include "server/storage/change_coalescer.h"
#include "server/storage/rocks_tuning.h"
#include "server/storage/store_keys.h"
#include "server/storage/stored_shards.h"

namespace fieldlock {
namespace {

using Checkpoints = std::vector<ShardCheckpoint>;

void add_change(rocksdb::WriteBatch& batch, ShardId shard, const Change& change) {
  const std::string key = make_data_key(shard, change.key);
  check((change.kind == ChangeKind::erase ? batch.Delete(key) : batch.Put(key, change.value)).ok(),
        "a batch grows");
}

void write_batch(rocksdb::DB& database, rocksdb::WriteBatch& batch) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  check(database.Write(options, &batch).ok(), "a write succeeds");
  batch.Clear();
}

void flush_memtable(rocksdb::DB& database) { check(database.Flush({}).ok(), "a flush succeeds"); }

void apply_plain(rocksdb::DB& database, const Checkpoints& checkpoints) {
  rocksdb::WriteBatch batch;
  for (const ShardCheckpoint& checkpoint : checkpoints) {
    for (const SharedBytes& payload : checkpoint.payloads) {
      check(for_each_change(*payload,
                            [&](const Change& change) { add_change(batch, checkpoint.shard, change); }),
            "a payload is well-formed");
      write_batch(database, batch);
    }
  }
  flush_memtable(database);
}

/// Keeps a readable overlay up to date, as an event loop would, and sorts it at the checkpoint.
void apply_overlay(rocksdb::DB& database, const Checkpoints& checkpoints, double& event_loop_us) {
  struct Version {
    std::string value;
    bool was_absent = false;
    ChangeKind kind = ChangeKind::put;
  };
  rocksdb::WriteBatch batch;
  for (const ShardCheckpoint& checkpoint : checkpoints) {
    absl::flat_hash_map<std::string, Version> overlay;
    const auto update_overlay = [&](const Change& change) {
      const auto [entry, is_new] = overlay.try_emplace(std::string{change.key});
      if (is_new) entry->second.was_absent = change.kind == ChangeKind::insert;
      entry->second.value = change.value;
      entry->second.kind = change.kind;
      if (change.kind == ChangeKind::erase && entry->second.was_absent) overlay.erase(entry);
    };
    event_loop_us -= read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    for (const SharedBytes& payload : checkpoint.payloads) {
      check(for_each_change(*payload, update_overlay), "a payload is well-formed");
    }
    event_loop_us += read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    std::vector<Change> changes;
    changes.reserve(overlay.size());
    for (const auto& [key, version] : overlay) changes.push_back({version.kind, key, version.value});
    std::ranges::sort(changes, {}, &Change::key);
    for (const Change& change : changes) add_change(batch, checkpoint.shard, change);
    write_batch(database, batch);
  }
  flush_memtable(database);
}

void apply_deferred(rocksdb::DB& database, const Checkpoints& checkpoints) {
  rocksdb::WriteBatch batch;
  for (const ShardCheckpoint& checkpoint : checkpoints) {
    check(for_each_net_change(checkpoint.payloads,
                              [&](const Change& change) { add_change(batch, checkpoint.shard, change); }),
          "the payloads are well-formed");
    write_batch(database, batch);
  }
  flush_memtable(database);
}

rocksdb::Options make_options(std::string_view compaction) {
  rocksdb::Options options = make_rocks_options(std::size_t{256} << 20U);
  options.write_buffer_size = std::size_t{256} << 20U;
  if (compaction == "leveled") {
    options.compaction_style = rocksdb::kCompactionStyleLevel;
    options.level_compaction_dynamic_level_bytes = true;
    options.num_levels = 7;
    options.target_file_size_base = std::size_t{64} << 20U;
  }
  return options;
}

/// Returns when the process has stopped compacting.
void wait_until_idle() {
  for (double previous = -1; previous != read_written_byte_count();) {
    previous = read_written_byte_count();
    std::this_thread::sleep_for(std::chrono::seconds{1});
  }
}

void measure_absent_lookups(const RocksDatabase& database, PublishWorkload& workload) {
  constexpr std::size_t lookup_count = 200'000;
  std::vector<std::string> keys(lookup_count);
  for (std::size_t index = 0; index < lookup_count; ++index) {
    const auto shard = static_cast<ShardId>(index % PublishWorkload::hot_shard_count);
    keys[index] = make_data_key(shard, workload.make_entry_key(shard, ".absent"));
  }
  std::string value;
  const double start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  const auto absent_count = std::ranges::count_if(
      keys, [&](const std::string& key) { return database.try_get(key, value) == Store::Lookup::absent; });
  fmt::print("try_get_us={:.2f} absent={}/{}\n",
             (read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us) / lookup_count, absent_count, lookup_count);
}

void measure_apply(PublishWorkload& workload, std::uint64_t total_file_count,
                   std::uint64_t checkpoint_file_count,
                   const std::function<void(const Checkpoints&)>& apply) {
  double generation_us = 0;
  const double start_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  double payload_byte_count = 0;
  while (workload.get_file_count() < total_file_count) {
    generation_us -= read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    const Checkpoints checkpoints = workload.generate_checkpoint(checkpoint_file_count);
    for (const ShardCheckpoint& checkpoint : checkpoints) {
      for (const SharedBytes& payload : checkpoint.payloads)
        payload_byte_count += static_cast<double>(payload->size());
    }
    generation_us += read_clock_us(CLOCK_THREAD_CPUTIME_ID);
    apply(checkpoints);
  }
  wait_until_idle();
  const auto file_count = static_cast<double>(workload.get_file_count());
  fmt::print("checkpoint_us={:.2f} ",
             (read_clock_us(CLOCK_THREAD_CPUTIME_ID) - start_us - generation_us) / file_count);
  fmt::print(
      "per file: cpu_us={:.2f} written_bytes={:.0f} payload_bytes={:.0f} raw_bytes={:.0f} changes={:.1f}\n",
      (read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - generation_us) / file_count,
      read_written_byte_count() / file_count, payload_byte_count / file_count,
      static_cast<double>(workload.get_raw_byte_count()) / file_count,
      static_cast<double>(workload.get_change_count()) / file_count);
}

void run_experiment(const std::vector<std::string>& arguments) {
  check(arguments.size() == 6,
        "usage: apply_path NEW_DIRECTORY plain|overlay|deferred|ingest leveled|universal FILES "
        "FILES_PER_CHECKPOINT");
  const std::string& mode = arguments[2];
  const rocksdb::Options options = make_options(arguments[3]);
  check(std::filesystem::create_directory(arguments[1]), "NEW_DIRECTORY does not exist");
  PublishWorkload workload;
  const auto measure = std::bind_front(measure_apply, std::ref(workload), std::stoull(arguments[4]),
                                       std::stoull(arguments[5]));
  if (mode == "ingest") {
    RocksDatabase database{arguments[1], options};
    measure([&](Checkpoints checkpoints) {
      apply_checkpoints(database, checkpoints, [](ShardId /*shard*/, std::string_view /*key*/) {});
    });
    measure_absent_lookups(database, workload);
    return;
  }
  rocksdb::DB* opened = nullptr;
  check(rocksdb::DB::Open(options, arguments[1], &opened).ok(), "the database opens");
  const std::unique_ptr<rocksdb::DB> database{opened};
  double event_loop_us = 0;
  const std::map<std::string, std::function<void(const Checkpoints&)>> strategies{
      {"plain", [&](const Checkpoints& checkpoints) { apply_plain(*database, checkpoints); }},
      {"overlay",
       [&](const Checkpoints& checkpoints) { apply_overlay(*database, checkpoints, event_loop_us); }},
      {"deferred", [&](const Checkpoints& checkpoints) { apply_deferred(*database, checkpoints); }}};
  measure(strategies.at(mode));
  if (mode == "overlay")
    fmt::print("event_loop_us={:.2f}\n", event_loop_us / static_cast<double>(workload.get_file_count()));
}

}  // namespace
}  // namespace fieldlock

int main(int argument_count, char** arguments) {
  const std::span span{arguments, static_cast<std::size_t>(argument_count)};
  fieldlock::run_experiment({span.begin(), span.end()});
}
