#include "server/namespace/extent_rows.h"

#include <bit>

#include "server/namespace/state/row_batch.h"

namespace fieldlock {

MapState get_map_state(const InodeRow& row) {
  return row.map_state.empty() ? MapState{} : decode_row<MapState>(row.map_state);
}

void set_map_state(InodeRow& row, const MapState& state) { row.map_state = encode(state); }

// The index is its count of bytes and then those bytes, big-endian. So keys sort like indexes, and the first
// chunk takes one byte.
std::string make_chunk_key(InodeId inode, std::uint64_t chunk_index) {
  std::string key = make_key(RowKind::chunk, inode);
  auto byte_count = static_cast<unsigned>(std::bit_width(chunk_index) + 7) / 8;
  key.push_back(static_cast<char>(byte_count));
  while (byte_count-- != 0) key.push_back(static_cast<char>(chunk_index >> (8 * byte_count)));
  return key;
}

std::uint64_t parse_chunk_key(std::string_view key) {
  std::uint64_t index = 0;
  for (const char byte : key.substr(2 + sizeof(InodeId)))
    index = (index << 8U) | static_cast<std::uint8_t>(byte);
  return index;
}

std::string make_object_key(const ObjectKey& object) {
  std::string key = make_key(RowKind::object, object.inode);
  append_encoded(key, object.id);
  return key;
}

ObjectKey parse_object_key(std::string_view key) {
  return {parse_inode_key(key), decode_row<ObjectId>(key.substr(1 + sizeof(InodeId)))};
}

std::string make_work_key(WorkKind kind) { return make_key(RowKind::pending_work) + static_cast<char>(kind); }

std::string make_work_end_key(WorkKind kind) {
  return make_key(RowKind::pending_work) + static_cast<char>(std::to_underlying(kind) + 1);
}

std::string make_work_key(WorkKind kind, InodeId inode) {
  return make_work_key(kind) + make_key(RowKind::inode, inode).substr(1);
}

std::string make_work_key(WorkKind kind, const ObjectKey& object) {
  return make_work_key(kind) + make_object_key(object).substr(1);
}

}  // namespace fieldlock
