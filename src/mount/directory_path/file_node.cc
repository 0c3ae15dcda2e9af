#include "mount/directory_path/file_node.h"

#include <algorithm>

namespace fieldlock::mount {

void FileNode::record_capability_probe(pid_t thread_id, std::uint64_t read_count,
                                       std::uint64_t writeback_count) {
  constexpr std::size_t max_probe_count = 1024;
  take_capability_probe(thread_id);
  if (capability_probes.size() == max_probe_count) capability_probes.erase(capability_probes.begin());
  capability_probes.push_back({thread_id, kernel_size.get_min_size(), read_count, writeback_count});
}

std::optional<CapabilityProbe> FileNode::take_capability_probe(pid_t thread_id) {
  const auto position = std::ranges::find(capability_probes, thread_id, &CapabilityProbe::caller_thread_id);
  if (position == capability_probes.end()) return std::nullopt;
  const CapabilityProbe probe{thread_id, std::min(position->min_size, kernel_size.get_min_size()),
                              position->read_count, position->writeback_count};
  capability_probes.erase(position);
  return probe;
}

std::shared_ptr<const EntryName> find_database_name(FileSystem& file_system, InodeId inode) {
  std::shared_ptr<const EntryName> name;
  file_system.nodes.visit_node(inode, [&](const Node& node) {
    if (const FileNode* file_node = find_file_node(node)) name = file_node->database_name;
  });
  return name;
}

}  // namespace fieldlock::mount
