#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/protocol/extents.h"

namespace fieldlock::simulation {

/// The bytes of a file from `base` on. All before are zeros.
struct FileImage {
  std::uint64_t base = 0;
  std::uint64_t size = 0;
  std::string bytes;

  [[nodiscard]] std::string read(FileRange range) const;
};

struct FileChange {
  enum class Kind : std::uint8_t { write, truncation, hole };
  Kind kind = Kind::write;
  FileRange range;  ///< A truncation sets the size to its offset.
  std::string bytes;

  void apply_to(FileImage& image) const;
};

/// Every state that any client has given one file. They form a tree, because a client that loses its lease
/// continues a branch that is never published. The contract of the contents then says:
///
/// - The states that are known to be published lie on one path: nothing is lost or applied twice.
/// - A client sees exactly the bytes of some state: nothing is torn or invented.
/// - After a refresh or an acquisition, that state includes all that were published before.
///
/// Each change has its own mtime, by which a client's view names its state.
class ContentChecker {
 public:
  using StateId = std::size_t;

  ContentChecker(std::string name, std::uint64_t base, std::vector<std::string>& violations)
      : name_(std::move(name)), violations_(violations), published_image_{base} {}

  [[nodiscard]] StateId add_change(StateId parent, FileChange change, std::int64_t mtime_ns);
  /// Any unknown mtime is that of the file's creation.
  [[nodiscard]] StateId find_state(std::int64_t mtime_ns) const;
  [[nodiscard]] FileImage make_image(StateId state) const;

  /// `evidence` tells how a client knows that `state` is published.
  void confirm_publication(StateId state, std::string_view evidence);
  [[nodiscard]] StateId get_published_state() const { return published_; }
  [[nodiscard]] StateId get_latest_state() const { return states_.size() - 1; }
  void expect_inclusion(StateId state, StateId earlier, std::string_view call);
  void report_violation(std::string_view description);

 private:
  struct State {
    StateId parent = 0;
    FileChange change;
  };

  [[nodiscard]] bool includes(StateId state, StateId earlier) const;

  std::string name_;
  std::vector<std::string>& violations_;
  std::deque<State> states_{State{}};  ///< A parent precedes its children.
  std::map<std::int64_t, StateId> states_by_mtime_;
  StateId published_ = 0;
  FileImage published_image_;
};

}  // namespace fieldlock::simulation
