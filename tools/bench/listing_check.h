#pragma once

#include <cstdint>
#include <vector>

#include "bench/tracked_directory.h"
#include "bench/verifier.h"

namespace fieldlock::bench {

/// Checks one complete listing: each name that is present throughout appears once, and no name appears twice.
class ListingCheck {
 public:
  /// Construct it before the first page is requested. `is_quiet`: no call changes the directory meanwhile.
  ListingCheck(const TrackedDirectory& directory, Verifier& verifier, bool is_quiet);

  void check_entry(const DirectoryEntry& entry, Groups requested);
  /// Call it after the last page.
  void check_omissions();

 private:
  [[nodiscard]] Violation find_entry_violation(const DirectoryEntry& entry);
  [[nodiscard]] Violation find_omission_violation(std::uint64_t index) const;

  const TrackedDirectory* directory_;
  Verifier* verifier_;
  ReplacedName::Time replacement_floor_ = directory_->get_replacements().begin_read();
  bool has_replaced_name_ = false;
  bool is_quiet_;
  std::vector<FileState> initial_states_;
  std::vector<bool> listed_names_;  ///< For each file, its final and its temporary name.
};

}  // namespace fieldlock::bench
