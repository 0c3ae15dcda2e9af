#include "server/namespace/prepared_results.h"

namespace fieldlock {

void PreparedResults::add_results(std::span<const Step> steps, LockOwner& owner) {
  for (const Step& step : steps) {
    if (const auto* result = std::get_if<RecordResultStep>(&step))
      owners_.emplace(std::pair{result->client, result->sequence}, &owner);
  }
}

void PreparedResults::remove_results(std::span<const Step> steps, const LockOwner& owner) {
  for (const Step& step : steps) {
    const auto* result = std::get_if<RecordResultStep>(&step);
    if (result == nullptr) continue;
    auto position = owners_.lower_bound({result->client, result->sequence});
    while (position->second != &owner) ++position;
    owners_.erase(position);
  }
}

LockOwner* PreparedResults::find_owner(ClientId client, std::uint64_t sequence) const {
  const auto position = owners_.find({client, sequence});
  return position != owners_.end() ? position->second : nullptr;
}

Task<> PreparedResults::wait_for_result(ClientId client, std::uint64_t sequence) const {
  while (LockOwner* owner = find_owner(client, sequence)) co_await owner->wait_for_release();
}

}  // namespace fieldlock
