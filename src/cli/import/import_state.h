#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "cli/tree_walker.h"

namespace fieldlock::cli {

/// The metadata that an entry still lacks. Each value includes the later ones.
enum class RemainingWork : std::uint8_t {
  all,  ///< The entry may be absent. A directory has mode 700, and all entries below it have this value too.
  ownership,
  owner,  ///< The entry has the mode of its source, without the set-id bits.
  xattrs,
  none,
};

/// Records which entries of an import are incomplete, as empty files in a directory beside the destination.
/// An entry is complete unless it has such a marker, or an ancestor has the marker RemainingWork::all.
class ImportState {
 public:
  /// `root` is the destination, as a directory's handle and a name. So is each `entry` below.
  ImportState(TreeWalker& walker, const Location& root);

  /// Reads the markers of earlier runs.
  Task<Result<void>> load_markers();
  /// Returns the owner of the state directory, who began the import, if load_markers has found it.
  [[nodiscard]] std::optional<std::uint32_t> get_owner_uid() const { return owner_uid_; }
  /// Returns whether the caller `uid` may act on the markers for the existing copy `root`. Any user who can
  /// write to the parent can make a state directory, but an import makes its own before the copy.
  [[nodiscard]] bool is_trusted(std::uint32_t uid, const Attributes& root) const {
    return !owner_uid_ || owner_uid_ == uid || owner_uid_ == 0 || link_ctime_ns_ <= root.link->ctime_ns;
  }

  [[nodiscard]] RemainingWork get_remaining_work(const Location& entry) const;
  [[nodiscard]] bool has_markers_in(InodeId directory) const;
  [[nodiscard]] std::size_t get_marker_count() const { return markers_.size(); }
  [[nodiscard]] const std::string& get_directory_name() const { return location_.path; }
  /// The first marker must be set without concurrent calls, because it creates the state directory.
  Task<Result<void>> set_remaining_work(Location entry, RemainingWork work);

  /// Removes the state directory with its markers.
  Task<Result<void>> remove_state();

 private:
  Task<Result<void>> set_marker(std::string key, RemainingWork work);
  [[nodiscard]] Location get_marker_location(std::string_view key, RemainingWork work) const;

  TreeWalker& walker_;
  Location location_;
  std::optional<InodeId> directory_;
  std::optional<std::uint32_t> owner_uid_;
  std::int64_t link_ctime_ns_ = 0;                ///< When the state directory got its name.
  std::map<std::string, RemainingWork> markers_;  ///< By the parent's inode number and the name's hash.
};

}  // namespace fieldlock::cli
