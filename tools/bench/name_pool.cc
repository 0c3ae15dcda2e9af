#include "bench/name_pool.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace fieldlock::bench {

NamePool::NamePool(std::vector<std::string> paths, std::size_t directory_count, FileType type,
                   bool has_foreign_moves)
    : paths_(std::move(paths)),
      directory_count_(directory_count),
      type_(type),
      has_foreign_moves_(has_foreign_moves),
      slots_(paths_.size()) {}

std::string NamePool::get_path(Position position) const {
  return position.is_nested ? fmt::format("{}/{}", paths_[position.slot], nested_name)
                            : paths_[position.slot];
}

void NamePool::record_initial_occupancy(std::size_t slot) {
  const std::lock_guard lock{mutex_};
  slots_[slot] = {.arrival = {1, 1}, .departure = {}, .is_occupied = true};
}

void NamePool::record_initial_inode(std::size_t slot, InodeId inode) {
  record_initial_occupancy(slot);
  const std::lock_guard lock{mutex_};
  initial_inodes_.insert(inode);
}

NamePool::Move NamePool::begin_shared_move(Random& random, double opposing_share, bool no_replace) {
  const std::lock_guard lock{mutex_};
  Move move{.no_replace = no_replace || type_ == FileType::directory};
  if (previous_move_.source && random.draw_fraction() < opposing_share) {
    // After "a into b/nested" this is "b into a/nested", which must not detach both.
    move.source = Position{previous_move_.destination.slot};
    move.destination = {previous_move_.source->slot, previous_move_.destination.is_nested};
    previous_move_ = {};
  } else {
    move.source = draw_position(random, true, std::nullopt);
    move.destination =
        draw_position(random, move.no_replace ? std::optional{false} : std::nullopt, move.source);
    previous_move_ = move;
  }
  return begin_move(move);
}

NamePool::Move NamePool::begin_private_move(std::size_t worker_index) {
  const std::lock_guard lock{mutex_};
  // After an unknown outcome neither slot may be predicted to be occupied, and then they take turns.
  const auto get_rank = [&](std::size_t slot) {
    return std::pair{!slots_[slot].is_occupied, slots_[slot].last_departure_attempt_time};
  };
  const std::size_t source = std::ranges::min(2 * worker_index, (2 * worker_index) + 1, {}, get_rank);
  return begin_move({.source = Position{source}, .destination = {source ^ 1U}, .no_replace = true});
}

NamePool::Move NamePool::begin_insertion(Random& random) {
  const std::lock_guard lock{mutex_};
  return begin_move({.destination = draw_position(random, false, std::nullopt)});
}

bool& NamePool::get_prediction(Position position) {
  Slot& slot = slots_[position.slot];
  return position.is_nested ? slot.is_nested_occupied : slot.is_occupied;
}

NamePool::Position NamePool::draw_position(Random& random, std::optional<bool> is_occupied,
                                           std::optional<Position> other) {
  constexpr int max_draw_count = 16;
  for (int draw_count = 1;; ++draw_count) {
    Position position{random.draw_index(slots_.size())};
    if (other && position.slot % directory_count_ == other->slot % directory_count_) continue;
    position.is_nested =
        type_ == FileType::directory && slots_[position.slot].is_occupied && random.draw_index(2) == 0;
    if (!is_occupied || get_prediction(position) == *is_occupied || draw_count >= max_draw_count)
      return position;
  }
}

NamePool::Move NamePool::begin_move(Move move) {
  move.start_time = ++clock_;
  is_conserved_ = is_conserved_ && move.no_replace;
  get_prediction(move.destination) = true;
  if (!move.source) return move;
  get_prediction(*move.source) = false;
  if (move.source->is_nested) return move;
  Slot& source = slots_[move.source->slot];
  move.is_source_certain = !has_foreign_moves_ && source.pending_departure_count == 0 &&
                           source.arrival.start_time > source.departure.end_time;
  ++source.pending_departure_count;
  source.last_departure_attempt_time = move.start_time;
  return move;
}

Violation NamePool::end_move(const Move& move, Status status) {
  const std::lock_guard lock{mutex_};
  const Outcome outcome = get_outcome(status);
  Slot& destination = slots_[move.destination.slot];
  if (!move.destination.is_nested) update_interval(destination, destination.arrival, move, outcome);
  if (move.source && !move.source->is_nested) {
    Slot& source = slots_[move.source->slot];
    --source.pending_departure_count;
    update_interval(source, source.departure, move, outcome);
    if (status == Status::ok && !move.destination.is_nested) {
      destination.is_nested_occupied = std::exchange(source.is_nested_occupied, false);
    }
  }
  if (move.source && outcome == Outcome::rejected) {
    if (status != Status::not_found || move.destination.is_nested) get_prediction(*move.source) = true;
    if (status != Status::exists && move.no_replace) get_prediction(move.destination) = false;
  }
  return check_status(move, status);
}

void NamePool::update_interval(Slot& slot, Interval& interval, const Move& move, Outcome outcome) {
  if (outcome != Outcome::rejected) slot.writer_count = 1;
  if (outcome == Outcome::unknown) interval.end_time = std::numeric_limits<std::uint64_t>::max();
  if (outcome != Outcome::applied) return;
  interval.start_time = std::max(interval.start_time, move.start_time);
  interval.end_time = std::max(interval.end_time, ++clock_);
}

Violation NamePool::check_status(const Move& move, Status status) const {
  if (status == Status::ok || is_service_failure(status)) return std::nullopt;
  if (status == Status::exists && move.no_replace) return std::nullopt;
  if (move.destination.is_nested && (status == Status::invalid_argument || status == Status::not_found))
    return std::nullopt;
  if (status != Status::not_found || !move.source)
    return fmt::format("rename returned {}", get_status_name(status));
  if (move.is_source_certain && slots_[move.source->slot].last_departure_attempt_time == move.start_time) {
    return "rename found no source, although one had arrived and no other rename could remove it";
  }
  return std::nullopt;
}

NamePool::Changes NamePool::export_changes() const {
  const std::lock_guard lock{mutex_};
  Changes changes{.is_conserved = is_conserved_};
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if (slot.writer_count > 0) changes.slots.push_back({index, slot.arrival, slot.departure});
  }
  return changes;
}

void NamePool::import_changes(const Changes& changes) {
  const std::lock_guard lock{mutex_};
  is_conserved_ = is_conserved_ && changes.is_conserved;
  for (const auto& [index, arrival, departure] : changes.slots) {
    Slot& slot = slots_.at(index);
    slot = {.arrival = arrival, .departure = departure, .writer_count = slot.writer_count + 1};
  }
}

void NamePool::check_contents(const std::map<std::string, InodeId>& contents, Verifier& verifier) const {
  const std::lock_guard lock{mutex_};
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if (slot.writer_count > 1) continue;
    Violation violation;
    if (contents.contains(paths_[index])) {
      if (slot.departure.start_time > slot.arrival.end_time)
        violation = "the name exists after it was renamed away";
    } else if (slot.arrival.start_time > slot.departure.end_time) {
      violation = "the name is lost: a rename to it was the last change";
    }
    verifier.record(paths_[index], violation);
  }
  std::set<InodeId> inodes;
  for (const auto& [path, inode] : contents) {
    Violation violation;
    if (is_conserved_ && !initial_inodes_.contains(inode)) violation = "the inode was never in the pool";
    if (!inodes.insert(inode).second) violation = "the inode has a second name in the pool";
    verifier.record(path, violation);
  }
  if (!is_conserved_) return;
  for (const InodeId inode : initial_inodes_) {
    verifier.record(
        fmt::format("inode {}", std::to_underlying(inode)),
        inodes.contains(inode) ? Violation{} : "no path reaches it, although no rename could replace it");
  }
}

}  // namespace fieldlock::bench
