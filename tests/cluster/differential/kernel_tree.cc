#include "cluster/differential/kernel_tree.h"

#include <algorithm>
#include <set>
#include <system_error>

#include "cluster/differential/kernel_calls.h"
#include "common/json/call_json.h"

namespace fieldlock::differential {

namespace {

/// Debian's Linux 6.1 omits the check of CAP_SYS_ADMIN for these xattrs while its BPF security module is on.
bool can_user_set_security_xattrs(const std::filesystem::path& root) {
  const std::string name = "security.probe";
  if (!call_kernel(root, {.uid = 1000, .gid = 100}, SetXattr{"/", name})) return false;
  return call_kernel(root, {}, RemoveXattr{"/", name}).has_value();
}

/// Makes a change of a "security." xattr one of a "trusted." xattr, which needs the same capability.
AnyRequest replace_security_name(AnyRequest request) {
  const auto replace_name = [](auto* change) {
    if (change != nullptr && change->name.starts_with("security.")) change->name = "trusted.a";
  };
  replace_name(std::get_if<SetXattr>(&request));
  replace_name(std::get_if<RemoveXattr>(&request));
  return request;
}

}  // namespace

KernelTree::KernelTree(std::filesystem::path root)
    : root_(std::move(root)), lacks_security_check_(can_user_set_security_xattrs(root_)) {
  scan_tree();
}

Result<AnyReply> KernelTree::execute(const AnyRequest& request, const Credentials& credentials) {
  Result<AnyReply> result =
      call_kernel(root_, credentials,
                  lacks_security_check_ && credentials.uid != 0 ? replace_security_name(request) : request);
  if (!result) return result;
  if (!is_read_request(request)) scan_tree();
  auto* stat = std::get_if<StatReply>(&*result);
  if (stat != nullptr && stat->attributes.type == FileType::directory) {
    const RecursiveTotals totals = count_totals(stat->attributes.inode, /*is_recursive=*/false);
    stat->attributes.dirstat = DirstatGroup{totals.file_count, totals.subdirectory_count, totals.byte_count,
                                            stat->attributes.size->mtime_ns};
    stat->attributes.size.reset();
  }
  return result;
}

RecursiveTotals KernelTree::count_totals(InodeId directory, bool is_recursive) const {
  RecursiveTotals totals;
  std::set<InodeId> directories{directory};
  for (const KernelEntry& entry : entries_) {
    if (!directories.contains(entry.parent)) continue;
    const Attributes& attributes = entry.attributes;
    if (attributes.type == FileType::directory) {
      ++totals.subdirectory_count;
      if (is_recursive) directories.insert(attributes.inode);
      continue;
    }
    ++totals.file_count;
    const bool is_oldest_link = links_.at(attributes.inode).front() == get_link_name(entry);
    if (attributes.type == FileType::file && is_oldest_link) totals.byte_count += attributes.size->size;
  }
  return totals;
}

void KernelTree::scan_tree() {
  entries_.clear();
  scan_entry("/", InodeId{});
  std::ranges::sort(entries_, {}, &KernelEntry::path);
  update_link_order();
}

void KernelTree::scan_entry(const std::string& path, InodeId parent) {
  const std::string host_path = root_.string() + path;
  struct stat status{};
  if (::lstat(host_path.c_str(), &status) != 0)
    throw std::system_error{errno, std::generic_category(), host_path};
  entries_.push_back({path, parent, convert_stat(status)});
  if (!S_ISDIR(status.st_mode)) return;
  for (const auto& child : std::filesystem::directory_iterator{host_path}) {
    scan_entry(path / child.path().filename(), InodeId{status.st_ino});
  }
}

KernelTree::LinkName KernelTree::get_link_name(const KernelEntry& entry) {
  return {entry.parent, std::filesystem::path{entry.path}.filename()};
}

/// One call adds at most one link to an inode. If it also removed one, it was a rename, which keeps the
/// link's age.
void KernelTree::update_link_order() {
  std::map<InodeId, std::set<LinkName>> current_links;
  for (const KernelEntry& entry : entries_)
    current_links[entry.attributes.inode].insert(get_link_name(entry));
  std::erase_if(links_, [&](const auto& inode_links) { return !current_links.contains(inode_links.first); });
  for (const auto& [inode, current] : current_links) {
    std::vector<LinkName>& ordered = links_[inode];
    auto position =
        std::ranges::find_if(ordered, [&](const LinkName& link) { return !current.contains(link); });
    const auto added = std::ranges::find_if(
        current, [&](const LinkName& link) { return std::ranges::count(ordered, link) == 0; });
    if (position != ordered.end()) position = ordered.erase(position);
    if (added != current.end()) ordered.insert(position, *added);
  }
}

}  // namespace fieldlock::differential
