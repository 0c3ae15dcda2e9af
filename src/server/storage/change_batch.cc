#include "server/storage/change_batch.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <utility>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

/// The first byte of a payload. docs/design/storage.md describes the format.
enum class Encoding : std::uint8_t { plain, lz4, last = lz4 };

constexpr unsigned kind_bit_count = 2;
constexpr std::size_t min_compressed_byte_count = 256;
/// Compression must save this fraction (1/N) of a batch to justify decompression on every replica.
constexpr std::size_t min_saving_divisor = 8;
/// The limits on logs count compressed bytes, but checkpoints and new leaders hold the decompressed ones.
constexpr std::size_t max_written_ratio = 16;
/// No LZ4 block expands further, so a short malformed payload cannot allocate much memory.
constexpr std::size_t max_lz4_ratio = 255;

std::size_t count_common_prefix_bytes(std::string_view left, std::string_view right) {
  constexpr std::size_t word_bytes = sizeof(std::uint64_t);
  const std::size_t max_count = std::min(left.size(), right.size());
  std::size_t count = 0;
  while (count + word_bytes <= max_count && std::memcmp(&left[count], &right[count], word_bytes) == 0)
    count += word_bytes;
  while (count < max_count && left[count] == right[count]) ++count;
  return count;
}

/// Equals append_encoded, without its intermediate copy.
void append_bytes(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

/// Returns the LZ4 payload of `body`, or nothing if it saves too little or too much.
std::optional<std::string> compress_body(std::string_view body) {
  if (body.size() < min_compressed_byte_count || body.size() > LZ4_MAX_INPUT_SIZE) return std::nullopt;
  std::string payload = encode(Encoding::lz4);
  append_varint(payload, body.size());
  const std::size_t header_size = payload.size();
  const std::size_t capacity = body.size() - (body.size() / min_saving_divisor);
  payload.resize(header_size + capacity);
  const int compressed_size = LZ4_compress_default(body.data(), &payload[header_size],
                                                   static_cast<int>(body.size()), static_cast<int>(capacity));
  if (std::cmp_less_equal(compressed_size, body.size() / max_written_ratio)) return std::nullopt;
  // The copy drops the spare capacity, which would otherwise stay allocated until the next checkpoint.
  return payload.substr(0, header_size + static_cast<std::size_t>(compressed_size));
}

bool decompress_body(Decoder& decoder, std::string& body) {
  std::size_t body_size = 0;
  if (!decoder.read(body_size)) return false;
  const std::string_view block = decoder.get_remainder();
  if (std::max(body_size, block.size()) > LZ4_MAX_INPUT_SIZE || body_size > block.size() * max_lz4_ratio)
    return false;
  body.resize_and_overwrite(body_size, [&](char* bytes, std::size_t /*capacity*/) {
    return std::max(0, LZ4_decompress_safe(block.data(), bytes, static_cast<int>(block.size()),
                                           static_cast<int>(body_size)));
  });
  return body_size > 0 && body.size() == body_size;
}

}  // namespace

void ChangeBatchBuilder::add(const Change& change) {
  if (buffer_.empty()) append_encoded(buffer_, Encoding::plain);
  const std::size_t prefix_size = count_common_prefix_bytes(change.key, previous_key_);
  append_varint(buffer_, (prefix_size << kind_bit_count) | std::to_underlying(change.kind));
  append_bytes(buffer_, change.key.substr(prefix_size));
  if (change.kind != ChangeKind::erase) append_bytes(buffer_, change.value);
  previous_key_.assign(change.key);
}

SharedBytes ChangeBatchBuilder::finish() {
  std::optional<std::string> payload;
  if (!buffer_.empty()) payload = compress_body(std::string_view{buffer_}.substr(1));
  if (!payload) payload = buffer_;
  buffer_.clear();
  previous_key_.clear();
  return share_bytes(std::move(*payload));
}

bool ChangeBatchReader::for_each_group(std::string_view payload, GroupVisitor visit) {
  if (payload.empty()) return true;
  Decoder decoder{payload};
  Encoding encoding{};
  if (!decoder.read(encoding)) return false;
  if (encoding == Encoding::plain) return visit_body(decoder.get_remainder(), visit);
  return decompress_body(decoder, body_) && visit_body(body_, visit);
}

bool ChangeBatchReader::visit_body(std::string_view body, GroupVisitor visit) {
  constexpr std::size_t typical_key_size = 64;
  Decoder decoder{body};
  std::array<Change, max_group_size> group;
  std::size_t change_count = 0;
  std::size_t key_offset = 0;  // Of the previous key in keys_.
  std::size_t key_size = 0;
  while (!decoder.is_at_end()) {
    std::size_t header = 0;
    std::string_view suffix;
    std::string_view value;
    if (!decoder.read(header) || !decoder.read(suffix)) return false;
    const std::size_t prefix_size = header >> kind_bit_count;
    const auto kind = static_cast<ChangeKind>(header & ((1U << kind_bit_count) - 1));
    if (prefix_size > key_size || kind > ChangeKind::last) return false;
    if (kind != ChangeKind::erase && !decoder.read(value)) return false;
    const std::size_t prefix_offset = std::exchange(key_offset, key_offset + key_size);
    key_size = prefix_size + suffix.size();
    if (change_count == max_group_size || key_offset + key_size > keys_.size()) {
      if (change_count > 0) visit({group.data(), std::exchange(change_count, 0)});
      keys_.resize(std::max({keys_.size(), key_size, max_group_size * typical_key_size}));
      key_offset = 0;
    }
    char* key = &keys_[key_offset];
    std::memmove(key, &keys_[prefix_offset], prefix_size);
    suffix.copy(key + prefix_size, suffix.size());
    group.at(change_count++) = {kind, {key, key_size}, value};
  }
  if (change_count > 0) visit({group.data(), change_count});
  return true;
}

bool for_each_change(std::string_view payload, absl::FunctionRef<void(const Change&)> visit) {
  return ChangeBatchReader{}.for_each_group(
      payload, [&](std::span<const Change> group) { std::ranges::for_each(group, visit); });
}

}  // namespace fieldlock
