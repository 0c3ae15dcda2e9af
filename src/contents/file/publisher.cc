// The layers and their commits. layer_preparation.cc has the steps in between.

#include "contents/file/publisher.h"

#include <ranges>

#include "common/base/check.h"
#include "contents/file/compaction.h"
#include "contents/format/extent_arithmetic.h"

namespace fieldlock::contents {
namespace {

/// These leave room for the last write and for compaction.
constexpr std::size_t max_layer_chunk_count = max_publication_chunk_count - 8;
constexpr std::size_t max_layer_run_count = max_publication_range_count / 2;
constexpr std::size_t max_layer_count = 64;
constexpr Duration space_retry_interval = 500ms;
/// While this many publications are in progress, a layer takes more blocks, so that commits do not limit the
/// rate of a stream.
constexpr std::size_t long_queue_layer_count = 4;
constexpr std::uint64_t long_queue_layer_bytes = 4 * max_block_bytes;

}  // namespace

void Publisher::start_generation(std::uint64_t generation) {
  check(!has_changes() && !is_committing_, "a write lock starts without changes");
  generation_ = generation;
  last_number_ = 0;
}

Publisher::Layer Publisher::make_layer(const WriteFences& fences) const {
  return {.mtime_ns = context_.scheduler.get_wall_time_ns(), .fences = {fences.begin(), fences.end()}};
}

bool Publisher::has_room(const Layer& layer, std::uint64_t byte_count, std::size_t fence_count) const {
  const std::uint64_t max_bytes =
      layers_.size() >= long_queue_layer_count ? long_queue_layer_bytes : max_block_bytes;
  // A layer ends with a full block, unless it may take another.
  const std::uint64_t layer_bytes = layer.writes.get_byte_count();
  return layer_bytes + byte_count <= std::max(max_bytes, round_up(layer_bytes, max_block_bytes)) &&
         layer.extent_counts.size() < max_layer_chunk_count &&
         layer.writes.get_runs().get_count() < max_layer_run_count &&
         layer.fences.size() + fence_count <= max_lock_fence_count;
}

void Publisher::write(std::uint64_t offset, std::string_view bytes, const WriteFences& fences) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, max_block_bytes);
    if (open_layer_ && !has_room(*open_layer_, part.size(), fences.size())) seal_open_layer();
    if (!open_layer_) {
      open_layer_ = make_layer({});
      open_time_ = context_.scheduler.get_time();
      timer_ = {context_.scheduler, context_.options.small_publication_delay, [this] { handle_timer(); }};
    }
    Layer& layer = *open_layer_;
    layer.writes.write(offset, part, context_.unit_pool);
    layer.min_offset = std::min(layer.min_offset, offset);
    layer.mtime_ns = context_.scheduler.get_wall_time_ns();
    layer.fences.insert(fences.begin(), fences.end());
    layer.extent_counts.try_emplace(get_chunk_index(offset));
    layer.extent_counts.try_emplace(get_chunk_index(offset + part.size() - 1));
    update_charge(layer, layer.writes.get_memory_bytes());
    if (!has_room(layer, 1, 0)) seal_open_layer();
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
}

void Publisher::truncate(std::uint64_t size, const WriteFences& fences) {
  seal_open_layer();
  if (std::ranges::all_of(layers_, [&](const Layer& earlier) { return earlier.min_offset >= size; })) {
    for (Layer& earlier : layers_) earlier.is_superseded = true;
    if (space_error_) drop_superseded_layers();
  }
  Layer layer = make_layer(fences);
  layer.new_size = layer.min_offset = size;
  queue_layer(std::move(layer));
}

void Publisher::punch_hole(FileRange range, const WriteFences& fences) {
  seal_open_layer();
  Layer layer = make_layer(fences);
  layer.hole = range;
  layer.min_offset = range.offset;
  queue_layer(std::move(layer));
}

void Publisher::update_charge(Layer& layer, std::size_t charged_bytes) {
  const std::size_t previous_bytes = std::exchange(layer.charged_bytes, charged_bytes);
  buffered_bytes_ += charged_bytes - previous_bytes;
  context_.buffered_bytes += charged_bytes - previous_bytes;
}

bool Publisher::is_full() const {
  return buffered_bytes_ >= context_.options.max_file_buffered_bytes || layers_.size() >= max_layer_count;
}

// A timed publication waits for the earlier ones, so their interval grows with the load of the servers.
void Publisher::handle_timer() {
  if (!open_layer_) return;
  const TimePoint deadline = open_time_ + context_.options.large_publication_delay;
  if (open_layer_->writes.get_byte_count() > max_payload_bytes && context_.scheduler.get_time() < deadline) {
    timer_ = {context_.scheduler, deadline, [this] { handle_timer(); }};
    return;
  }
  context_.record("file.timed_publication");
  is_seal_due_ = true;
  if (layers_.empty()) seal_open_layer();
}

void Publisher::request_publication() {
  if (!open_layer_) return;
  is_seal_due_ = true;
  if (layers_.empty() || open_layer_->writes.get_byte_count() > max_payload_bytes) seal_open_layer();
}

Future<FileResult<>> Publisher::flush() {
  const Future<FileResult<>> future{context_.scheduler};
  if (!has_changes()) {
    future.set({});
    return future;
  }
  auto& flushes = (open_layer_ ? *open_layer_ : layers_.back()).flushes;
  std::erase_if(flushes, [](const auto& cancelled) { return cancelled.is_abandoned(); });
  flushes.push_back(future);
  request_publication();
  return future;
}

void Publisher::release() {
  is_release_due_ = true;
  space_waiters_.notify_all();
  seal_open_layer();
  start_commits();
}

void Publisher::seal_open_layer() {
  if (!open_layer_) return;
  timer_.cancel();
  is_seal_due_ = false;
  queue_layer(*std::exchange(open_layer_, std::nullopt));
}

void Publisher::queue_layer(Layer layer) {
  layers_.push_back(std::move(layer));
  if (preparation_task_.get_task_count() == 0) preparation_task_.spawn(prepare_layers());
  start_commits();
}

void Publisher::start_commits() {
  if (commit_task_.get_task_count() == 0) commit_task_.spawn(commit_layers());
}

Publisher::Segment Publisher::find_segment(FileRange range) const {
  // Returns whether `layer` has changed the first byte. It shortens `segment` in any case.
  const auto consult_layer = [](const Layer& layer, Segment& segment) {
    const auto run = layer.writes.get_runs().find_segment(segment.range);
    segment.range = run.range;
    if (run.value != nullptr) {
      segment.bytes = run.value->get_bytes(run.range);
      return true;
    }
    const FileRange hole = intersect_ranges(
        segment.range, layer.new_size ? make_range(*layer.new_size, whole_file_range.get_end()) : layer.hole);
    if (hole.length == 0) return false;
    const bool is_in_hole = hole.offset == segment.range.offset;
    segment.range = is_in_hole ? hole : make_range(segment.range.offset, hole.offset);
    return is_in_hole;
  };
  Segment segment{range};
  segment.is_changed = (open_layer_ && consult_layer(*open_layer_, segment)) ||
                       std::ranges::any_of(std::views::reverse(layers_),
                                           [&](const Layer& layer) { return consult_layer(layer, segment); });
  return segment;
}

bool Publisher::can_wait_for_space() const {
  return !is_release_due_ && context_.buffered_bytes < context_.options.max_buffered_bytes;
}

// Programs read their own writes after such an error, as SQLite does with its journal for the rollback.
Task<> Publisher::wait_for_space(FileError error) {
  context_.record("file.space_awaited");
  const auto fail_flushes = [&](Layer& layer) {
    for (const auto& flush : std::exchange(layer.flushes, {})) flush.set(std::unexpected(error));
  };
  std::ranges::for_each(layers_, fail_flushes);
  if (open_layer_) fail_flushes(*open_layer_);
  space_error_ = std::move(error);
  context_.buffer_waiters.notify_all();
  const Future<> attempt = space_waiters_.wait(context_.scheduler);
  const Timer timer{context_.scheduler, space_retry_interval, [this] { space_waiters_.notify_all(); }};
  co_await attempt;
}

void Publisher::drop_superseded_layers() {
  context_.record("file.layers_dropped");
  for (Layer& layer : layers_) layer.is_dropped = layer.is_superseded;
  space_error_.reset();
  space_waiters_.notify_all();
}

void Publisher::replace_with_truncation(Layer& layer) {
  const Layer& truncation = *std::ranges::find(layers_, false, &Layer::is_superseded);
  layer.new_size = truncation.new_size;
  layer.hole = {};
  layer.units.clear();
  layer.writes = {};
  layer.mtime_ns = truncation.mtime_ns;
  layer.fences = truncation.fences;
  layer.publication = {.generation = generation_,
                       .number = layer.publication.number,
                       .new_size = layer.new_size,
                       .mtime_ns = layer.mtime_ns};
}

Task<> Publisher::commit_layers() {
  // The caller may be in the middle of a change, and the observer must not run then.
  co_await sleep_for(context_.scheduler, 0s);
  while (!layers_.empty()) {
    Layer& layer = layers_.front();
    if (!layer.failure && (prepared_count_ == 0 || layer.pending_upload_count != 0)) {
      co_await progress_.wait(context_.scheduler);
      continue;
    }
    const bool should_release = is_release_due_ && layers_.size() == 1;
    Result<std::uint64_t> version;
    if (!layer.failure) {
      if (layer.is_dropped) replace_with_truncation(layer);
      layer.publication.should_release = should_release;
      // A refused growth must not apply after its call has failed.
      layer.publication.can_wait_for_space = !layer.new_size && can_wait_for_space();
      CallOptions options{.credentials = credentials_};
      options.lock_fences.assign(layer.fences.begin(), layer.fences.end());
      is_committing_ = true;
      version = co_await context_.change_contents(inode_, layer.publication, std::move(options));
      is_committing_ = false;
      if (!version && layer.publication.can_wait_for_space && is_lack_of_space(version.error().status)) {
        if (layer.is_superseded) {
          drop_superseded_layers();
        } else if (can_wait_for_space()) {
          co_await wait_for_space(convert_error(version.error()).error());
        }
        continue;
      }
      if (!version) layer.failure = describe_lost_changes(inode_, version.error());
    }
    if (layer.failure) co_return observer_.handle_publication_failure(auto(*layer.failure));
    apply_first_layer(*version);
    if (should_release) {
      is_release_due_ = false;
      co_return observer_.handle_release();
    }
    if (layers_.empty() && is_seal_due_) seal_open_layer();
  }
  if (!is_release_due_) co_return;
  is_committing_ = true;
  std::ignore = co_await context_.change_contents(inode_, ReleaseLease{generation_}, {credentials_});
  is_committing_ = is_release_due_ = false;
  observer_.handle_release();
}

void Publisher::apply_first_layer(std::uint64_t version) {
  Layer& layer = layers_.front();
  if (layer.new_size) view_.apply_size(*layer.new_size);
  view_.apply_hole(layer.hole);
  for (const PublishedBlock& block : layer.publication.blocks) {
    for (const FileRange piece : block.pieces) view_.apply_piece(piece);
  }
  for (const FileRange piece : layer.publication.payload_pieces) view_.apply_piece(piece);
  // The next append may merge with these bytes.
  if (layer.writes.get_byte_count() < max_merged_append_bytes) {
    for (WriteBuffer::EncodedUnit& unit : layer.units) view_.cache_unit(unit.range, std::move(unit.buffer));
  } else if (layer.target.next_block_index == layer.publication.blocks.size()) {
    // No PUT has timed out, so none can still be reading the buffers.
    layer.units.clear();
    context_.unit_pool.return_buffers(layer.writes.take_buffers());
  }
  for (const Future<FileResult<>>& flush : layer.flushes) flush.set({});
  const std::int64_t mtime_ns = layer.mtime_ns;
  space_error_.reset();
  update_charge(layer, 0);
  layers_.pop_front();
  --prepared_count_;
  context_.record("file.publication");
  context_.buffer_waiters.notify_all();
  progress_.notify_all();
  observer_.handle_commit(version, mtime_ns);
}

void Publisher::stop(const FileError& error) {
  check(!is_committing_, "a publisher stops between commits");
  preparation_task_.cancel_all();
  upload_tasks_.cancel_all();
  timer_.cancel();
  is_seal_due_ = is_release_due_ = false;
  space_error_.reset();
  if (open_layer_) layers_.push_back(*std::exchange(open_layer_, std::nullopt));
  for (Layer& layer : layers_) {
    for (const Future<FileResult<>>& flush : layer.flushes) flush.set(std::unexpected(error));
    // No writer may wait for the revocation that precedes discard_layers.
    update_charge(layer, 0);
  }
  context_.buffer_waiters.notify_all();
  // The commit task may be the caller, so it is only made to wait.
  prepared_count_ = 0;
  if (!layers_.empty()) layers_.front().failure.reset();
}

void Publisher::discard_layers() {
  commit_task_.cancel_all();
  layers_.clear();
}

}  // namespace fieldlock::contents
