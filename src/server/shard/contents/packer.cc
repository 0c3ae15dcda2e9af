#include "server/shard/contents/packer.h"

#include "contents/format/pieces.h"

namespace fieldlock {

Future<StoreResult<Packer::Placement>> Packer::pack_payload(InodeId inode, std::vector<FileRange> pieces,
                                                            std::string payload) {
  const Future<StoreResult<Placement>> placement{context_.scheduler};
  // While the store hangs, callers give up and come again.
  if (queued_bytes_ > 2 * options_.max_waiting_bytes || queue_.size() > 2 * options_.max_waiting_count) {
    std::erase_if(queue_, [](const Payload& queued) { return queued.placement.is_abandoned(); });
    queued_bytes_ = 0;
    for (const Payload& queued : queue_) queued_bytes_ += queued.bytes.size();
  }
  queued_bytes_ += payload.size();
  queue_.emplace_back(inode, std::move(pieces), std::move(payload), placement);
  // The other requests of this iteration join the pack.
  if (!timer_.is_pending()) timer_ = {context_.scheduler, Duration{}, [this] { start_packs(); }};
  return placement;
}

void Packer::start_packs() {
  const TimePoint now = context_.scheduler.get_time();
  while (!queue_.empty() && running_pack_count_ < options_.max_concurrent_pack_count) {
    if (running_pack_count_ != 0 && now < next_pack_time_ && queued_bytes_ < options_.max_pack_bytes) {
      timer_ = {context_.scheduler, next_pack_time_, [this] { start_packs(); }};
      return;
    }
    std::vector<Payload> payloads;
    for (std::size_t byte_count = 0; !queue_.empty() && byte_count < options_.max_pack_bytes;
         queue_.pop_front()) {
      queued_bytes_ -= queue_.front().bytes.size();
      if (queue_.front().placement.is_abandoned()) continue;
      byte_count += payloads.emplace_back(std::move(queue_.front())).bytes.size();
    }
    if (payloads.empty()) return;
    ++running_pack_count_;
    next_pack_time_ = now + options_.pack_interval;
    tasks_.spawn(write_pack(std::move(payloads)));
  }
}

Task<> Packer::write_pack(std::vector<Payload> payloads) {
  std::string bytes;
  std::vector<PackedPiece> pieces;
  ObjectRow row;
  for (Payload& payload : payloads) {
    payload.offset = bytes.size();
    bytes += std::exchange(payload.bytes, {});
    for (const FileRange& piece : payload.pieces) {
      pieces.push_back({payload.inode, piece});
      row.data_bytes += piece.length;
    }
  }
  bytes += make_pack_trailer(pieces);
  row.size = bytes.size();
  const auto attempts = std::make_shared<Attempts>(
      Attempts{share_bytes(std::move(bytes)), Future<StoreResult<ShardStore::OpenPack>>{context_.scheduler}});
  tasks_.spawn(run_attempt(attempts));
  const Timer hedge_timer{context_.scheduler, options_.hedge_delay, [&] {
                            if (attempts->outcome.is_set()) return;
                            context_.counters.record("contents.pack_hedged");
                            tasks_.spawn(run_attempt(attempts));
                          }};
  const StoreResult<ShardStore::OpenPack> outcome = co_await attempts->outcome;
  context_.counters.record(outcome ? "contents.pack_written" : "contents.pack_failed");
  for (const Payload& payload : payloads) {
    if (outcome) {
      payload.placement.set(Placement{*outcome, row, payload.offset});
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
