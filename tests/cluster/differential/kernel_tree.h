#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "fieldlock/client.h"

namespace fieldlock::differential {

struct KernelEntry {
  std::string path;  ///< From the tree's root.
  InodeId parent{};
  Attributes attributes;
};

/// A local directory, which gives the answers that Fieldlock must give. Inode numbers are the kernel's.
class KernelTree {
 public:
  explicit KernelTree(std::filesystem::path root);

  /// Like call_kernel, but the stat of a directory has its statistics.
  [[nodiscard]] Result<AnyReply> execute(const AnyRequest& request, const Credentials& credentials);

  /// Sorted by path; the root is first.
  [[nodiscard]] const std::vector<KernelEntry>& get_entries() const { return entries_; }
  [[nodiscard]] RecursiveTotals count_totals(InodeId directory, bool is_recursive) const;

 private:
  using LinkName = std::pair<InodeId, std::string>;

  void scan_tree();
  void scan_entry(const std::string& path, InodeId parent);
  void update_link_order();
  [[nodiscard]] static LinkName get_link_name(const KernelEntry& entry);

  std::filesystem::path root_;
  bool lacks_security_check_;  ///< The kernel lets a user other than root change "security." xattrs.
  std::vector<KernelEntry> entries_;
  /// Oldest first. The kernel does not record this order, which decides the directory that counts a file's
  /// bytes.
  std::map<InodeId, std::vector<LinkName>> links_;
};

}  // namespace fieldlock::differential
