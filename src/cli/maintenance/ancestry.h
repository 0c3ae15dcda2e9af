#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/maintenance/cut.h"

namespace fieldlock {

/// The parents and names of some directories of a cut, and of all their ancestors.
class Ancestry {
 public:
  explicit Ancestry(Cut& cut) : cut_(cut) {}

  /// Ignores the inodes that are no directories.
  Task<OrError<>> load_ancestors(std::vector<InodeId> inodes);

  /// Returns the path of `directory`, or of `name` in it, if the loaded directories lead to the root.
  [[nodiscard]] std::optional<std::string> find_path(InodeId directory, std::string_view name = {}) const;
  /// Returns one directory of each cycle among the loaded ones.
  [[nodiscard]] std::vector<InodeId> find_cycles() const;

 private:
  struct Link {
    InodeId parent{};
    std::string name;
  };

  /// Appends the parents of `inodes`, which all belong to `shard`, to `parents`.
  Task<OrError<>> load_links(ShardId shard, std::vector<InodeId> inodes, std::vector<InodeId>& parents);
  [[nodiscard]] const Link* find_link(InodeId directory) const;

  Cut& cut_;
  std::map<InodeId, std::optional<Link>> links_;
};

}  // namespace fieldlock
