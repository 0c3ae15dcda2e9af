#include "server/maintenance/shard_image.h"

#include <algorithm>

#include "common/base/check.h"
#include "server/maintenance/transaction_resolver.h"
#include "server/storage/change_coalescer.h"

namespace fieldlock {

std::optional<std::string> find_value(const PairSource& rows, std::string_view key) {
  std::optional<std::string> found_value;
  rows.scan(key, std::string{key} + '\0', [&](std::string_view /*key*/, std::string_view value) {
    found_value.emplace(value);
    return false;
  });
  return found_value;
}

ChangeSet::ChangeSet(std::span<const SharedBytes> payloads) {
  const bool is_valid = for_each_net_change(payloads, [&](const Change& change) {
    Slot& slot = slots_.emplace_back(Slot{bytes_.size(), static_cast<std::uint32_t>(change.key.size())});
    if (change.kind != ChangeKind::erase) slot.value_size = static_cast<std::uint32_t>(change.value.size());
    bytes_.append(change.key).append(change.value);
  });
  check(is_valid, "a committed entry is a well-formed change batch");
}

void ChangeSet::scan(const PairSource& base, std::string_view begin, std::string_view end,
                     PairSource::Visitor visit) const {
  auto slot = std::ranges::lower_bound(slots_, begin, {}, [&](const Slot& other) { return get_key(other); });
  bool is_running = true;
  const auto visit_slot = [&] {
    const Slot& current = *slot++;
    if (!current.value_size) return;
    const std::size_t value_offset = current.offset + current.key_size;
    is_running = visit(get_key(current), std::string_view{bytes_}.substr(value_offset, *current.value_size));
  };
  const auto visit_slots_before = [&](std::string_view key) {
    while (is_running && slot != slots_.end() && get_key(*slot) < key) visit_slot();
  };
  base.scan(begin, end, [&](std::string_view key, std::string_view value) {
    visit_slots_before(key);
    if (!is_running) return false;
    if (slot != slots_.end() && get_key(*slot) == key) {
      visit_slot();
    } else {
      is_running = visit(key, value);
    }
    return is_running;
  });
  visit_slots_before(end);
}

std::string ShardImage::run_query(const ImageQuery& query, bool is_resolved, const PairSource& stored_rows,
                                  const ImageContext& context) {
  std::call_once(log_flag_, [&] { log_changes_ = ChangeSet{std::exchange(log_payloads_, {})}; });
  const ChangedRows logged_rows{stored_rows, log_changes_};
  if (!is_resolved) return evaluate_query(query, logged_rows, context);
  std::call_once(resolution_flag_,
                 [&] { resolution_changes_ = ChangeSet{resolve_transactions(logged_rows, context)}; });
  return evaluate_query(query, ChangedRows{logged_rows, resolution_changes_}, context);
}

}  // namespace fieldlock
