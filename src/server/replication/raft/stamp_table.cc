#include "server/replication/raft/stamp_table.h"

#include <algorithm>
#include <tuple>

namespace fieldlock {
namespace {

ServerStamp find_entry(const std::vector<ServerStamp>& entries, ServerId server) {
  const auto entry = std::ranges::find(entries, server, &ServerStamp::server);
  return entry == entries.end() ? ServerStamp{.server = server} : *entry;
}

bool is_newer(const ServerStamp& entry, const std::vector<ServerStamp>& other_entries) {
  const ServerStamp other = find_entry(other_entries, entry.server);
  return std::tie(entry.stamp, entry.is_accepted) > std::tie(other.stamp, other.is_accepted);
}

}  // namespace

ServerStamp StampTable::get_entry(ServerId server) const { return find_entry(entries_, server); }

std::vector<ServerStamp> StampTable::list_newer_entries(const std::vector<ServerStamp>& other_entries) const {
  std::vector<ServerStamp> entries = entries_;
  std::erase_if(entries, [&](const ServerStamp& entry) { return !is_newer(entry, other_entries); });
  return entries;
}

bool StampTable::merge_entry(const ServerStamp& entry) {
  if (!is_newer(entry, entries_)) return false;
  std::erase_if(entries_, [&](const ServerStamp& other) { return other.server == entry.server; });
  entries_.push_back(entry);
  return true;
}

}  // namespace fieldlock
