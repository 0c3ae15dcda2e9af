#include "server/shard/collection/object_reader.h"

#include <fmt/format.h>

#include <set>

#include "contents/format/extent_arithmetic.h"
#include "contents/format/pieces.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

constexpr std::size_t page_row_count = 256;
/// A page of a verification ends after this time, well within its caller's timeout.
constexpr Duration max_page_duration = 1s;

std::unexpected<ReadFailure> make_damage(InodeId inode, std::string message) {
  return std::unexpected(ReadFailure{ReadFailure::Kind::damaged, inode, std::move(message)});
}

std::unexpected<ReadFailure> make_checksum_damage(InodeId inode, FileRange range) {
  return make_damage(inode, fmt::format("has a wrong checksum within the {} bytes at file offset {}",
                                        range.length, range.offset));
}

/// Returns the keys of the chunks that a pack's pieces overlap.
std::expected<std::vector<std::string>, ReadFailure> verify_pack(std::string_view pack) {
  const std::optional<std::vector<PackedPiece>> pieces = parse_pack_trailer(pack);
  if (!pieces) return make_damage({}, "has a damaged trailer");
  std::set<std::string> keys;
  for (const auto& [inode, range] : *pieces) {
    if (!verify_piece(inode, range, pack.substr(0, get_encoded_size(range))))
      return make_checksum_damage(inode, range);
    pack.remove_prefix(get_encoded_size(range));
    for (auto index = get_chunk_index(range.offset); index <= get_chunk_index(range.get_end() - 1); ++index)
      keys.insert(make_chunk_key(inode, index));
  }
  return std::vector(keys.begin(), keys.end());
}

/// Returns the chunks that may name `object`.
Task<std::expected<std::vector<KeyValue>, ReadFailure>> read_chunks(ShardState& state, ObjectKey object,
                                                                    ObjectRow row, std::string_view bytes) {
  if (!object.id.is_pack()) {
    const FileRange range = row.file_range;
    if (row.data_bytes == range.length && get_encoded_size(range) == row.size &&
        !verify_piece(object.inode, range, bytes)) {
      co_return make_checksum_damage(object.inode, range);
    }
    co_return co_await state.scan_all(make_chunk_key(object.inode, get_chunk_index(range.offset)),
                                      make_chunk_key(object.inode, get_chunk_index(range.get_end() - 1) + 1));
  }
  const auto keys = verify_pack(bytes);
  if (!keys) co_return std::unexpected(keys.error());
  BulkRead read = co_await state.read_in_bulk(*keys);
  std::vector<KeyValue> chunks;
  for (std::size_t index = 0; index < keys->size(); ++index) {
    if (read.values[index]) chunks.push_back({(*keys)[index], std::move(*read.values[index])});
  }
  co_return chunks;
}

bool is_needed(const CollectionEnvironment& environment, const VerificationRequest& request,
               const ObjectRow& row) {
  return !row.death || std::ranges::any_of(environment.pins.get_pins(), [&](const auto& element) {
    const Pin& pin = element.second;
    return std::ranges::count(request.owned_epochs, pin.backup.epoch) != 0 &&
           pin.keeps_object(row.birth, *row.death);
  });
}

/// Returns nothing if the object is intact, or no longer needed.
Task<std::optional<ReadFailure>> verify_object(const CollectionEnvironment& environment,
                                               const VerificationRequest& request, ObjectKey object,
                                               ObjectRow row) {
  // The first read may have been damaged on its way.
  if (co_await read_live_extents(environment, object, row)) co_return std::nullopt;
  const auto extents = co_await read_live_extents(environment, object, row);
  if (extents) co_return std::nullopt;
  const std::vector keys{make_object_key(object)};
  const BulkRead read = co_await environment.space.state.read_in_bulk(keys);
  if (!read.values[0] || !is_needed(environment, request, decode_row<ObjectRow>(*read.values[0])))
    co_return std::nullopt;
  co_return extents.error();
}

}  // namespace

Task<std::expected<std::vector<LiveExtent>, ReadFailure>> read_live_extents(
    const CollectionEnvironment& environment, ObjectKey object, ObjectRow row) {
  const StoreResult<std::string> bytes = co_await environment.store.get_objects().get_object(
      {.name = make_object_name(environment.space.shard, object)});
  if (!bytes && bytes.error().kind == StoreErrorKind::not_found)
    co_return std::unexpected(
        ReadFailure{ReadFailure::Kind::missing, object.inode, "is missing from the store"});
  if (!bytes) co_return std::unexpected(ReadFailure{.message = bytes.error().message});
  if (bytes->size() != row.size)
    co_return make_damage(object.inode, fmt::format("has {} bytes instead of {}", bytes->size(), row.size));
  co_await yield_background_work(environment.context.scheduler);
  const auto chunks = co_await read_chunks(environment.space.state, object, row, *bytes);
  if (!chunks) co_return std::unexpected(chunks.error());
  std::vector<LiveExtent> extents;
  for (const auto& [key, value] : *chunks) {
    const InodeId inode = parse_inode_key(key);
    auto chunk = decode_row<ChunkRow>(value);
    for (Extent& extent : chunk.extents) {
      const auto* piece = std::get_if<PieceSource>(&extent.source);
      if (piece == nullptr || piece->object != object.id) continue;
      const FileRange stored = get_stored_range(extent);
      std::optional<std::string> extent_bytes;
      if (stored.get_end() <= bytes->size())
        extent_bytes =
            decode_extent(inode, extent, std::string_view{*bytes}.substr(stored.offset, stored.length));
      if (!extent_bytes) co_return make_checksum_damage(inode, extent.range);
      extents.push_back({inode, std::move(extent), std::move(*extent_bytes)});
    }
  }
  co_return extents;
}

Task<CollectionResult> verify_page(const CollectionEnvironment& environment, VerificationRequest request) {
  ShardState& state = environment.space.state;
  const TimePoint deadline = environment.context.scheduler.get_time() + max_page_duration;
  const std::string first_key = make_key(RowKind::object);
  if (!request.last_key.empty() && !request.last_key.starts_with(first_key))
    co_return CollectionResult{"last_key is not the key of an object"};
  const ScanPage rows =
      co_await state.scan(std::max(first_key, request.last_key) + '\0',
                          make_key(RowKind(std::to_underlying(RowKind::object) + 1)), page_row_count);
  VerificationPage page{.last_key = rows.resume_after};
  for (const auto& [key, value] : rows.rows) {
    const ObjectKey object = parse_object_key(key);
    const auto row = decode_row<ObjectRow>(value);
    if (!is_needed(environment, request, row)) continue;
    if (std::optional<ReadFailure> failure = co_await verify_object(environment, request, object, row)) {
      if (failure->kind == ReadFailure::Kind::unavailable && page.object_count == 0)
        co_return CollectionResult{std::move(failure->message), true};
      if (failure->kind == ReadFailure::Kind::unavailable) {
        page.last_key = std::move(request.last_key);
        break;
      }
      page.problems.push_back({make_object_name(environment.space.shard, object), failure->inode,
                               failure->kind == ReadFailure::Kind::missing, std::move(failure->message)});
    }
    ++page.object_count;
    page.byte_count += row.size;
    request.last_key = key;
    if (environment.context.scheduler.get_time() >= deadline) {
      page.last_key = key;
      break;
    }
  }
  co_await state.wait_until_readable(state.get_latest_index());
  co_return CollectionResult{.reply = std::move(page)};
}

}  // namespace fieldlock
