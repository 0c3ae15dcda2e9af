// How a Publisher turns a sealed layer into a publication.

#include "contents/file/compaction.h"
#include "contents/file/publisher.h"
#include "contents/format/extent_arithmetic.h"

namespace fieldlock::contents {
namespace {

constexpr std::uint64_t max_hole_bytes = (max_publication_chunk_count - 1) * chunk_bytes;

std::vector<FileRange> slice_ranges(const std::vector<FileRange>& ranges, FileRange bounds) {
  std::vector<FileRange> slices;
  for (const FileRange range : ranges) {
    if (const FileRange slice = intersect_ranges(range, bounds); slice.length != 0) slices.push_back(slice);
  }
  return slices;
}

}  // namespace

Task<> Publisher::prepare_layers() {
  while (prepared_count_ < layers_.size()) {
    if (layers_[prepared_count_].hole.length > max_hole_bytes)
      co_await split_large_hole(layers_[prepared_count_]);
    Layer& layer = layers_[prepared_count_];
    if (!layer.failure) co_await compact_chunks(layer);
    if (!layer.failure) start_uploads(layer);
    ++prepared_count_;
    progress_.notify_all();
  }
}

Task<> Publisher::wait_until_first(const Layer& layer) {
  while (&layer != &layers_.front()) co_await progress_.wait(context_.scheduler);
}

// A publication edits a bounded count of chunks. So the start of the hole becomes a layer of its own.
Task<> Publisher::split_large_hole(Layer& layer) {
  co_await wait_until_first(layer);
  while (layer.hole.length > max_hole_bytes) {
    const auto region = co_await view_.find_region(layer.hole);
    if (!region) {
      layer.failure = FileError{EIO, region.error().message};
      co_return;
    }
    if (region->second == SeekTarget::hole) {
      layer.hole = make_range(region->first.get_end(), layer.hole.get_end());
      continue;
    }
    context_.record("file.hole_split");
    layers_.push_front({.hole = {layer.hole.offset, max_hole_bytes},
                        .min_offset = layer.hole.offset,
                        .is_superseded = layer.is_superseded,
                        .is_dropped = layer.is_dropped,
                        .mtime_ns = layer.mtime_ns,
                        .fences = layer.fences});
    layer.hole = make_range(layer.hole.offset + max_hole_bytes, layer.hole.get_end());
    co_return;
  }
}

Task<> Publisher::compact_chunks(Layer& layer) {
  const std::vector<FileRange> pieces = layer.writes.list_pieces();
  if (layer.hole.length != 0) {
    layer.extent_counts[get_chunk_index(layer.hole.offset)];
    layer.extent_counts[get_chunk_index(layer.hole.get_end() - 1)];
  }
  for (auto& [index, added_count] : layer.extent_counts) {
    const FileRange chunk = get_chunk_range(index);
    const std::vector<FileRange> chunk_pieces = slice_ranges(pieces, chunk);
    // A range can split an extent, and the end of a block can split a range.
    added_count = 2 * (chunk_pieces.size() + 1);
    if (chunk_pieces.size() == 1 && chunk_pieces.front() == chunk) continue;

    FileResult<std::vector<FileRange>> extents = co_await view_.list_extents(chunk);
    if (extents && &layer != &layers_.front()) {
      std::size_t max_count = extents->size();
      for (std::size_t earlier = 0; earlier <= prepared_count_; ++earlier) {
        const auto count = layers_[earlier].extent_counts.find(index);
        if (count != layers_[earlier].extent_counts.end()) max_count += count->second;
      }
      if (max_count < compaction_extent_count) continue;
      co_await wait_until_first(layer);
      extents = co_await view_.list_extents(chunk);
    }
    if (!extents) {
      layer.failure = FileError{EIO, extents.error().message};
      co_return;
    }
    if (const auto range = select_chunk_merge(apply_ranges(*extents, layer.hole, chunk_pieces))) {
      co_await merge_range(layer, *range);
    } else if (pieces.size() == 1 && pieces.front().offset == view_.get_size() &&
               pieces.front().offset >= chunk.offset) {
      merge_append(layer, *extents, pieces.front());
    }
  }
  update_charge(layer, layer.writes.get_memory_bytes());
}

// It uses only cached bytes, so that no append waits for a GET.
void Publisher::merge_append(Layer& layer, std::vector<FileRange> extents, FileRange append) {
  while (true) {
    const FileRange prefix = select_append_prefix(extents, append);
    if (prefix.length == 0) return;
    ByteSlices slices;
    const std::uint64_t cached_bytes = view_.append_available(prefix, slices);
    if (cached_bytes == prefix.length) {
      context_.record("file.append_merged");
      layer.writes.write(prefix.offset, join_slices(slices), context_.unit_pool);
      return;
    }
    std::erase_if(extents, [&](FileRange extent) { return extent.offset <= prefix.offset + cached_bytes; });
  }
}

// If bytes are damaged, the chunk keeps its extents, up to max_chunk_extent_count.
Task<> Publisher::merge_range(Layer& layer, FileRange range) {
  ByteSlices slices;
  if (!co_await view_.read(range, slices)) co_return;
  std::string bytes = join_slices(slices);
  if (const FileRange hole = intersect_ranges(layer.hole, range); hole.length != 0)
    bytes.replace(hole.offset - range.offset, hole.length, hole.length, '\0');
  layer.writes.get_runs().visit_entries(range, [&](const auto& run) {
    const FileRange part = intersect_ranges(run.range, range);
    bytes.replace(part.offset - range.offset, part.length, run.value.get_bytes(part));
  });
  context_.record("file.chunk_compacted");
  layer.writes.write(range.offset, bytes, context_.unit_pool);
}

void Publisher::start_uploads(Layer& layer) {
  layer.target = {inode_, generation_, ++last_number_, credentials_};
  Publication& publication = layer.publication = {.generation = generation_,
                                                  .number = last_number_,
                                                  .new_size = layer.new_size,
                                                  .mtime_ns = layer.mtime_ns};
  if (layer.hole.length != 0) publication.holes.push_back(layer.hole);
  layer.units = layer.writes.encode_units(inode_);
  if (layer.writes.get_byte_count() <= max_payload_bytes) {
    publication.payload_pieces = layer.writes.list_pieces();
    for (const WriteBuffer::EncodedUnit& unit : layer.units) publication.payload += *unit.buffer;
    return;
  }
  for (Block& block : make_blocks(layer.units)) upload_tasks_.spawn(run_upload(layer, std::move(block)));
}

Task<> Publisher::run_upload(Layer& layer, Block block) {
  const CountGuard upload{layer.pending_upload_count, &progress_};
  FileResult<PublishedBlock> published = co_await upload_block(context_, layer.target, block);
  while (!published && published.error().error_number == ENOSPC) {
    if (layer.is_superseded) co_return drop_superseded_layers();
    if (!can_wait_for_space()) break;
    co_await wait_for_space(std::move(published.error()));
    if (layer.is_dropped) co_return;
    published = co_await upload_block(context_, layer.target, block);
  }
  if (published) {
    layer.publication.blocks.push_back(std::move(*published));
  } else {
    layer.failure = std::move(published.error());
  }
}

}  // namespace fieldlock::contents
