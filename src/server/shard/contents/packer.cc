#include "server/shard/contents/packer.h"

#include "contents/format/pieces.h"

namespace fieldlock {
namespace {

constexpr int hedge_latency_factor = 3;
/// The weight of a sample is its reciprocal.
constexpr int latency_sample_count = 4;
/// An outage says nothing about the PUTs after it.
constexpr Duration max_latency_sample = 1s;

}  // namespace

Future<StoreResult<Packer::Placement>> Packer::pack_payload(const Payload& payload) {
  const Future<StoreResult<Placement>> placement{context_.scheduler};
  // While the store hangs, callers give up and come again.
  if (queued_bytes_ > 2 * options_.max_waiting_bytes || queue_.size() > 2 * options_.max_waiting_count) {
    std::erase_if(queue_, [](const QueuedPayload& queued) { return queued.placement.is_abandoned(); });
    queued_bytes_ = 0;
    for (const QueuedPayload& queued : queue_) queued_bytes_ += queued.payload.bytes.size();
  }
  queued_bytes_ += payload.bytes.size();
  queue_.emplace_back(payload, placement);
  // The other requests of this iteration join the pack.
  if (!timer_.is_pending()) timer_ = {context_.scheduler, Duration{}, [this] { start_packs(); }};
  return placement;
}

void Packer::discard_payload(const Placement& placement) {
  if (--*placement.undiscarded_count != 0) return;
  context_.counters.record("contents.pack_discarded");
  std::ignore = store_.get_objects().delete_object(make_object_name(shard_, {.id = *placement.pack}));
}

void Packer::start_packs() {
  while (!queue_.empty() && running_pack_count_ < options_.max_concurrent_pack_count) {
    if (running_pack_count_ != 0 && context_.scheduler.get_time() < next_pack_time_ &&
        queued_bytes_ < options_.max_pack_bytes) {
      timer_ = {context_.scheduler, next_pack_time_, [this] { start_packs(); }};
      return;
    }
    start_pack();
  }
}

void Packer::start_pack() {
  std::vector<QueuedPayload> payloads;
  std::vector<PackedPiece> pieces;
  ObjectRow row;
  for (; !queue_.empty() && row.size < options_.max_pack_bytes; queue_.pop_front()) {
    QueuedPayload& queued = queue_.front();
    queued_bytes_ -= queued.payload.bytes.size();
    if (queued.placement.is_abandoned()) continue;
    queued.offset = row.size;
    for (const FileRange& piece : queued.payload.pieces) {
      pieces.push_back({queued.payload.inode, piece});
      row.data_bytes += piece.length;
      row.size += get_encoded_size(piece);
    }
    payloads.push_back(std::move(queued));
  }
  if (payloads.empty()) return;
  const std::string trailer = make_pack_trailer(pieces);
  row.size += trailer.size();
  std::string bytes;
  bytes.reserve(row.size);
  for (const QueuedPayload& queued : payloads) {
    const Payload& payload = queued.payload;
    if (payload.has_checksums) {
      bytes += payload.bytes;
    } else {
      append_piece(bytes, payload.inode, payload.pieces.front().offset, payload.bytes);
    }
  }
  bytes += trailer;
  ++running_pack_count_;
  next_pack_time_ = context_.scheduler.get_time() + std::max(options_.pack_interval, put_latency_);
  tasks_.spawn(write_pack(std::move(payloads), std::move(bytes), row));
}

Task<> Packer::write_pack(std::vector<QueuedPayload> payloads, std::string bytes, ObjectRow row) {
  const auto attempts = std::make_shared<Attempts>(
      Attempts{share_bytes(std::move(bytes)), Future<StoreResult<ShardStore::OpenPack>>{context_.scheduler}});
  tasks_.spawn(run_attempt(attempts));
  const TimePoint start_time = context_.scheduler.get_time();
  const Duration hedge_delay = std::max(options_.hedge_delay, hedge_latency_factor * put_latency_);
  const Timer hedge_timer{context_.scheduler, hedge_delay, [&] {
                            if (attempts->outcome.is_set()) return;
                            context_.counters.record("contents.pack_hedged");
                            store_.get_objects().report_failure();
                            tasks_.spawn(run_attempt(attempts));
                          }};
  const StoreResult<ShardStore::OpenPack> outcome = co_await attempts->outcome;
  context_.counters.record(outcome ? "contents.pack_written" : "contents.pack_failed");
  const Duration latency = std::min(context_.scheduler.get_time() - start_time, max_latency_sample);
  put_latency_ += (latency - put_latency_) / latency_sample_count;
  const auto undiscarded_count = std::make_shared<std::size_t>(payloads.size());
  for (const QueuedPayload& payload : payloads) {
    if (outcome) {
      payload.placement.set(Placement{*outcome, row, payload.offset, undiscarded_count});
    } else {
      payload.placement.set(std::unexpected(outcome.error()));
    }
  }
  --running_pack_count_;
  timer_ = {context_.scheduler, Duration{}, [this] { start_packs(); }};
}

Task<> Packer::run_attempt(std::shared_ptr<Attempts> attempts) {
  ShardStore::OpenPack pack = store_.open_pack();
  std::string name = make_object_name(shard_, {.id = *pack});
  ++attempts->running_count;
  StoreResult<> result = co_await store_.get_objects().put_object({name, {attempts->bytes}});
  --attempts->running_count;
  if (!result) {
    store_.report_failure(result.error().message);
    if (attempts->running_count == 0) attempts->outcome.set(std::unexpected(std::move(result.error())));
  } else if (attempts->outcome.is_set()) {
    // Nothing else knows this name.
    std::ignore = store_.get_objects().delete_object(std::move(name));
  } else {
    attempts->outcome.set(std::move(pack));
  }
}

}  // namespace fieldlock
