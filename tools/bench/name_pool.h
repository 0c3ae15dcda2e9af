#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "bench/random.h"
#include "bench/verifier.h"
#include "fieldlock/types.h"

namespace fieldlock::bench {

/// A fixed set of names between which workers rename files or directories. A directory at a name can also
/// hold another one under `nested_name`, so that concurrent moves try to form cycles. Thread-safe.
///
/// Each of several processes knows only its own moves. Process 0 imports the others' before the recount.
class NamePool {
 public:
  static constexpr std::string_view nested_name = "nested";

  struct Position {
    std::size_t slot = 0;
    bool is_nested = false;
  };
  struct Move {
    std::optional<Position> source;  ///< Absent: a new file enters the pool.
    Position destination;
    bool no_replace = false;
    std::uint64_t start_time = 0;  ///< On the pool's logical clock.
    bool is_source_certain = false;
  };

  /// When the latest successful change of one kind started, and when the latest possible one ended.
  struct Interval {
    std::uint64_t start_time = 0;
    std::uint64_t end_time = 0;
  };
  /// What the moves of one process did.
  struct Changes {
    struct SlotChange {
      std::uint64_t slot = 0;
      Interval arrival;
      Interval departure;
    };
    std::vector<SlotChange> slots;
    bool is_conserved = true;
  };

  /// Consecutive `paths` are in different directories, of which there are `directory_count`. With
  /// `has_foreign_moves`, other processes use the same names as this one.
  NamePool(std::vector<std::string> paths, std::size_t directory_count, FileType type,
           bool has_foreign_moves = false);

  [[nodiscard]] std::size_t get_slot_count() const { return paths_.size(); }
  [[nodiscard]] std::string get_path(Position position) const;
  void record_initial_occupancy(std::size_t slot);
  /// Also records the occupancy.
  void record_initial_inode(std::size_t slot, InodeId inode);

  /// Chooses a move between directories that is likely to succeed. With a probability of `opposing_share` it
  /// reverses the previous one.
  [[nodiscard]] Move begin_shared_move(Random& random, double opposing_share, bool no_replace);
  /// Moves the inode between the two slots of `worker_index`.
  [[nodiscard]] Move begin_private_move(std::size_t worker_index);
  [[nodiscard]] Move begin_insertion(Random& random);
  [[nodiscard]] Violation end_move(const Move& move, Status status);

  [[nodiscard]] Changes export_changes() const;
  void import_changes(const Changes& changes);

  /// Checks the inodes at all paths in the pool's directories, after the last move.
  void check_contents(const std::map<std::string, InodeId>& contents, Verifier& verifier) const;

 private:
  struct Slot {
    Interval arrival;
    Interval departure{1, 1};
    std::uint32_t pending_departure_count = 0;
    std::uint64_t last_departure_attempt_time = 0;
    /// Processes that may have changed it. Their logical clocks cannot be compared.
    std::uint32_t writer_count = 0;
    /// Predictions that assume that moves apply in the order of their starts. No check uses them.
    bool is_occupied = false;
    bool is_nested_occupied = false;
  };

  [[nodiscard]] bool& get_prediction(Position position);
  [[nodiscard]] Position draw_position(Random& random, std::optional<bool> is_occupied,
                                       std::optional<Position> other);
  [[nodiscard]] Move begin_move(Move move);
  void update_interval(Slot& slot, Interval& interval, const Move& move, Outcome outcome);
  [[nodiscard]] Violation check_status(const Move& move, Status status) const;

  std::vector<std::string> paths_;
  std::size_t directory_count_;
  FileType type_;
  bool has_foreign_moves_;
  mutable std::mutex mutex_;
  std::vector<Slot> slots_;
  std::set<InodeId> initial_inodes_;
  bool is_conserved_ = true;  ///< No move could add or replace an inode.
  std::uint64_t clock_ = 1;
  Move previous_move_;
};

}  // namespace fieldlock::bench
