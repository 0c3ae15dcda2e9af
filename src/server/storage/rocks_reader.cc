#include "server/storage/rocks_reader.h"

#include <utility>

#include "server/storage/store_keys.h"

namespace fieldlock {

StoreReader::Lookup RocksReader::try_get(ShardId shard, std::string_view key, std::string& value) {
  if (filters_.excludes_key(shard, key)) return Lookup::absent;
  assign_data_key(key_buffer_, shard, key);
  const Lookup lookup = database_.try_get(key_buffer_, value);
  if (lookup == Lookup::absent) filters_.record_absent_key(shard, key);
  return lookup;
}

void RocksReader::get(ShardId shard, std::vector<std::string> keys,
                      std::move_only_function<void(std::vector<std::optional<std::string>>)> on_read) {
  auto read_values = [&database = database_, &timer = read_timer_, shard, keys = std::move(keys)] {
    const ReadTimer::Scope timer_scope{timer};
    std::vector<std::optional<std::string>> values;
    values.reserve(keys.size());
    for (const std::string& key : keys) values.push_back(database.get(make_data_key(shard, key)));
    return values;
  };
  dispatcher_.dispatch(read_threads_, std::move(read_values), std::move(on_read));
}

void RocksReader::scan(ShardId shard, std::string begin, std::string end, std::size_t limit,
                       std::move_only_function<void(std::vector<KeyValue>)> on_read) {
  auto read_pairs = [&database = database_, &timer = read_timer_, begin_key = make_data_key(shard, begin),
                     end_key = make_data_key(shard, end), limit] {
    const ReadTimer::Scope timer_scope{timer};
    std::vector<KeyValue> pairs;
    if (limit == 0) return pairs;
    database.scan(begin_key, end_key, [&](std::string_view key, std::string_view value) {
      pairs.push_back({.key = std::string{key.substr(shard_prefix_size)}, .value = std::string{value}});
      return pairs.size() < limit;
    });
    return pairs;
  };
  dispatcher_.dispatch(read_threads_, std::move(read_pairs), std::move(on_read));
}

}  // namespace fieldlock
