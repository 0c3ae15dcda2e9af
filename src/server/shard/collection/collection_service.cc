#include "server/shard/collection/collection_service.h"

#include <fmt/format.h>

#include "server/namespace/state/row_batch.h"
#include "server/shard/collection/object_reader.h"

namespace fieldlock {

CollectionService::CollectionService(ServerContext context, Router& router, ShardNamespace& space,
                                     ShardStore& store, const CollectionOptions& options)
    : pins_(space), environment_{context, router, space, store, pins_, options} {
  if (space.has_store && space.shard == get_home_shard(root_inode))
    guard_.emplace(context, space, store.get_objects(), pins_, options);
}

void CollectionService::restore_row(const KeyValue& row) {
  switch (parse_collection_row_kind(row.key)) {
    case CollectionRowKind::pin_clock:
      environment_.space.pin_clock = decode_row<std::uint64_t>(row.value);
      return;
    case CollectionRowKind::pin:
      return pins_.restore_pin(decode_row<Pin>(row.value));
    case CollectionRowKind::sweep:
      return sweeper_.restore_progress(decode_row<SweepRow>(row.value));
    case CollectionRowKind::lineage:
      if (guard_) guard_->restore_lineage(decode_row<Lineage>(row.value));
      return;
    case CollectionRowKind::token:
      if (guard_) guard_->restore_token(decode_row<TokenRow>(row.value));
      return;
  }
}

void CollectionService::start_tasks() {
  if (!environment_.space.has_store) return;
  if (guard_) tasks_.spawn(guard_->run_checks());
  tasks_.spawn(collector_.run_passes());
  tasks_.spawn(relocator_.run_passes());
  tasks_.spawn(sweeper_.run_sweeps());
}

std::vector<std::string> CollectionService::list_warnings() const {
  return guard_ ? guard_->list_warnings() : std::vector<std::string>{};
}

Task<CollectionResult> CollectionService::handle(CollectionCall call) {
  return std::visit([this](auto& request) { return handle_request(std::move(request)); }, call.request);
}

template <class Request>
Task<CollectionResult> CollectionService::handle_request(Request request) {
  if (!environment_.space.has_store) co_return CollectionResult{"the shard's leader has no content store"};
  if constexpr (std::same_as<Request, SweepRequest>) {
    co_return co_await sweeper_.sweep_page(std::move(request));
  } else if constexpr (std::same_as<Request, VerificationRequest>) {
    co_return co_await verify_page(environment_, std::move(request));
  } else {
    if (OneOf<Request, PermitRequest, StoreStatusRequest, AdoptionRequest, OwnershipRequest> && !guard_)
      co_return CollectionResult{"only the root's shard answers this request"};
    CollectionResult result = apply_request(request);
    ShardState& state = environment_.space.state;
    co_await state.wait_until_readable(state.get_latest_index());
    co_return result;
  }
}

// NOLINTBEGIN(bugprone-unchecked-optional-access): handle_request has checked guard_.
CollectionResult CollectionService::apply_request(const PermitRequest& request) {
  return {.reply = guard_->issue_permit(request)};
}

CollectionResult CollectionService::apply_request(const StoreStatusRequest& /*request*/) {
  StoreStatus status = guard_->get_status();
  if (status.epoch == NamespaceEpoch{}) return {"the root's shard is starting", true};
  return {.reply = std::move(status)};
}

CollectionResult CollectionService::apply_request(const AdoptionRequest& request) {
  if (guard_->record_adoption(request.epoch)) return {};
  return {fmt::format("this cluster does not descend from epoch {}", format_id(request.epoch))};
}

CollectionResult CollectionService::apply_request(const OwnershipRequest& /*request*/) {
  if (guard_->request_ownership()) return {};
  return {"another cluster with this epoch may be running"};
}
// NOLINTEND(bugprone-unchecked-optional-access)

CollectionResult CollectionService::apply_request(const BeginPinRequest& request) {
  return {.reply = pins_.begin_pin(request.backup)};
}

CollectionResult CollectionService::apply_request(const EndPinRequest& request) {
  if (const std::optional<Pin> pin = pins_.end_pin(request.backup)) return {.reply = *pin};
  return {fmt::format("backup {} was released", format_id(request.backup))};
}

CollectionResult CollectionService::apply_request(const ErasePinRequest& request) {
  pins_.erase_pin(request.backup);
  return {};
}

CollectionResult CollectionService::apply_request(const PinListRequest& /*request*/) {
  std::vector<Pin> pins;
  for (const auto& [backup, pin] : pins_.get_pins()) pins.push_back(pin);
  return {.reply = std::move(pins)};
}

}  // namespace fieldlock
