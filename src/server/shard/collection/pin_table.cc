#include "server/shard/collection/pin_table.h"

#include <algorithm>

namespace fieldlock {

std::uint64_t PinTable::advance_clock() {
  space_.state.begin_change();
  space_.state.write(make_key(CollectionRowKind::pin_clock), encode(++space_.pin_clock));
  return space_.pin_clock;
}

Pin PinTable::begin_pin(const BackupDescription& backup) {
  const auto [position, is_new] = pins_.try_emplace(backup.id, backup);
  Pin& pin = position->second;
  if (is_new) {
    pin.begin = advance_clock();
    space_.state.write(make_pin_key(backup.id), encode(pin));
  }
  return pin;
}

std::optional<Pin> PinTable::end_pin(BackupId backup) {
  const auto position = pins_.find(backup);
  if (position == pins_.end()) return std::nullopt;
  Pin& pin = position->second;
  if (!pin.end) {
    pin.end = advance_clock();
    space_.state.write(make_pin_key(backup), encode(pin));
  }
  return pin;
}

void PinTable::erase_pin(BackupId backup) {
  if (pins_.erase(backup) == 0) return;
  space_.state.begin_change();
  space_.state.write(make_pin_key(backup), std::nullopt);
  ++release_count_;
}

bool PinTable::is_pinned(std::uint64_t birth, std::uint64_t death) const {
  return std::ranges::any_of(pins_,
                             [&](const auto& element) { return element.second.keeps_object(birth, death); });
}

}  // namespace fieldlock
