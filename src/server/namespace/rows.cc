#include "server/namespace/rows.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "server/namespace/extent_rows.h"
#include "server/namespace/state/row_batch.h"

namespace fieldlock {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::size_t number_bytes = sizeof(std::uint64_t);
constexpr std::size_t name_hash_bytes = name_hash_bit_count / 8;

void append_big_endian(std::string& key, std::uint64_t number, std::size_t byte_count = number_bytes) {
  const auto bytes = std::bit_cast<std::array<char, number_bytes>>(std::byteswap(number));
  key.append(bytes.end() - byte_count, bytes.end());
}

std::uint64_t parse_big_endian(std::string_view bytes) {
  std::uint64_t number = 0;
  for (const char byte : bytes) number = (number << 8U) | static_cast<std::uint8_t>(byte);
  return number;
}

/// Replaces each time t with base - t, modulo 2^64, which is its own inverse. The times that are 0 in most
/// inodes stay: those of the xattr group and of a directory's size group.
void reflect_times(InodeRow& row) {
  const auto reflect = [base = static_cast<std::uint64_t>(row.link.ctime_ns)](std::int64_t& time_ns) {
    time_ns = static_cast<std::int64_t>(base - static_cast<std::uint64_t>(time_ns));
  };
  reflect(row.ownership.ctime_ns);
  if (row.type == FileType::directory) return;
  reflect(row.size.mtime_ns);
  reflect(row.size.atime_ns);
  reflect(row.size.ctime_ns);
}

}  // namespace

InodeRow InodeRow::make_encoded_form() const {
  InodeRow row = *this;
  reflect_times(row);
  return row;
}

void InodeRow::restore_from_encoded_form() { reflect_times(*this); }

Attributes InodeRow::select(InodeId inode, Groups groups) const {
  Attributes attributes{.inode = inode, .type = type};
  SizeGroup size_group{size.size, size.mtime_ns, size.atime_ns, size.ctime_ns, size.written_size};
  if (map_state.empty()) {
    size_group.summary.allocated_bytes = size.written_size;
  } else if (has_any(groups, Groups::size)) {
    const MapState map = get_map_state(*this);
    const std::uint64_t base_bytes = map.base_size - std::min(map.base_size, map.hidden_base_bytes);
    size_group.summary = {map.version, map.generation, std::min(size.size, map.extent_bytes + base_bytes),
                          map.holder != ClientId{}};
  }
  attributes.copy_groups({.ownership = ownership, .link = link, .xattr = xattr, .size = size_group},
                         groups & get_applicable_groups(type));
  return attributes;
}

PartRow::OwnedFragment* PartRow::find_fragment(std::uint64_t name_hash) {
  const auto position = std::ranges::find_if(
      fragments, [&](const OwnedFragment& fragment) { return fragment.range.contains(name_hash); });
  return position == fragments.end() ? nullptr : &*position;
}

DirectoryRow::Contributor* DirectoryRow::find_contributor(ShardId shard) {
  const auto position = std::ranges::find(contributors, shard, &Contributor::shard);
  return position == contributors.end() ? nullptr : &*position;
}

std::string make_key(RowKind kind) { return {static_cast<char>(kind)}; }

std::string make_key(RowKind kind, InodeId inode) {
  std::string key = make_key(kind);
  append_big_endian(key, std::to_underlying(inode));
  return key;
}

std::string make_key(RowKind kind, const TransactionId& transaction) {
  std::string key = make_key(kind);
  append_encoded(key, transaction);
  return key;
}

std::string make_holder_key(ServerId server) {
  std::string key = make_key(RowKind::holder);
  append_big_endian(key, std::to_underlying(server), sizeof(server));
  return key;
}

ServerId parse_holder_key(std::string_view key) {
  return static_cast<ServerId>(parse_big_endian(key.substr(1)));
}

std::string make_link_key(InodeId inode, std::uint64_t link_id) {
  std::string key = make_key(RowKind::link, inode);
  append_big_endian(key, link_id);
  return key;
}

std::string make_removal_key(ContentId content) {
  std::string key = make_key(RowKind::removal, content.inode);
  append_big_endian(key, content.generation);
  return key;
}

std::string make_result_key(ClientId client, std::optional<std::uint64_t> slot) {
  std::string key = make_key(RowKind::result);
  append_big_endian(key, std::to_underlying(client));
  if (slot) append_varint(key, *slot);
  return key;
}

std::string make_entry_key(InodeId directory, std::uint64_t name_hash, std::string_view name) {
  if (name_hash == name_hash_end) return make_key(RowKind::entry, InodeId{std::to_underlying(directory) + 1});
  std::string key;
  key.reserve(1 + number_bytes + name_hash_bytes + name.size());
  key.push_back(std::to_underlying(RowKind::entry));
  append_big_endian(key, std::to_underlying(directory));
  append_big_endian(key, name_hash, name_hash_bytes);
  key.append(name);
  return key;
}

InodeId parse_inode_key(std::string_view key) {
  return InodeId{parse_big_endian(key.substr(1, number_bytes))};
}

std::uint64_t parse_link_key(std::string_view key) { return parse_big_endian(key.substr(1 + number_bytes)); }

ContentId parse_removal_key(std::string_view key) {
  return {parse_inode_key(key), parse_big_endian(key.substr(1 + number_bytes))};
}

TransactionId parse_transaction_key(std::string_view key) { return decode_row<TransactionId>(key.substr(1)); }

std::pair<ClientId, std::optional<std::uint64_t>> parse_result_key(std::string_view key) {
  const std::string_view slot = key.substr(1 + number_bytes);
  return {ClientId{parse_big_endian(key.substr(1, number_bytes))},
          slot.empty() ? std::nullopt : std::optional{decode_row<std::uint64_t>(slot)}};
}

ListPosition parse_entry_key(std::string_view key) {
  key.remove_prefix(1 + number_bytes);
  return {parse_big_endian(key.substr(0, name_hash_bytes)), std::string{key.substr(name_hash_bytes)}};
}

}  // namespace fieldlock
