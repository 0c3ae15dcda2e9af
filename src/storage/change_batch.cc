#include "storage/change_batch.h"

#include <lz4.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/codec.h"

namespace fieldlock {
namespace {

/// The first byte of a payload. docs/storage.md describes the format.
enum class Encoding : std::uint8_t { plain, lz4, last = lz4 };

constexpr unsigned kind_bit_count = 2;
constexpr std::size_t min_compressed_byte_count = 256;
/// Compression must save this fraction (1/N) of a batch to justify decompression on every replica.
constexpr std::size_t min_saving_divisor = 8;
/// No LZ4 block expands further, so a short malformed payload cannot allocate much memory.
constexpr std::size_t max_lz4_ratio = 255;

/// Returns the LZ4 payload of `body`, or nothing if it saves too little.
std::optional<std::string> compress_body(std::string_view body) {
  if (body.size() < min_compressed_byte_count || body.size() > LZ4_MAX_INPUT_SIZE) return std::nullopt;
  std::string payload = encode(Encoding::lz4);
  append_varint(payload, body.size());
  const std::size_t header_size = payload.size();
  const std::size_t capacity = body.size() - (body.size() / min_saving_divisor);
  payload.resize(header_size + capacity);
  const int compressed_size = LZ4_compress_default(body.data(), &payload[header_size],
                                                   static_cast<int>(body.size()), static_cast<int>(capacity));
  if (compressed_size <= 0) return std::nullopt;
  // The copy drops the spare capacity, which would otherwise stay allocated until the next checkpoint.
  return payload.substr(0, header_size + static_cast<std::size_t>(compressed_size));
}

std::optional<std::string> decompress_body(Decoder& decoder) {
  std::size_t body_size = 0;
  if (!decoder.read(body_size)) return std::nullopt;
  const std::string_view block = decoder.get_remainder();
  if (std::max(body_size, block.size()) > LZ4_MAX_INPUT_SIZE || body_size > block.size() * max_lz4_ratio) {
    return std::nullopt;
  }
  std::string body(body_size, '\0');
  const int decompressed_size = LZ4_decompress_safe(block.data(), body.data(), static_cast<int>(block.size()),
                                                    static_cast<int>(body_size));
  if (std::cmp_not_equal(decompressed_size, body_size)) return std::nullopt;
  return body;
}

bool visit_body(std::string_view body, absl::FunctionRef<void(const Change&)> visit) {
  Decoder decoder{body};
  std::string key;
  while (!decoder.is_at_end()) {
    std::size_t header = 0;
    std::string_view suffix;
    if (!decoder.read(header) || !decoder.read(suffix)) return false;
    const std::size_t prefix_size = header >> kind_bit_count;
    Change change{.kind = static_cast<ChangeKind>(header & ((1U << kind_bit_count) - 1))};
    if (prefix_size > key.size() || change.kind > ChangeKind::last) return false;
    if (change.kind != ChangeKind::erase && !decoder.read(change.value)) return false;
    key.resize(prefix_size);
    change.key = key.append(suffix);
    visit(change);
  }
  return true;
}

}  // namespace

void ChangeBatchBuilder::add(const Change& change) {
  if (buffer_.empty()) append_encoded(buffer_, Encoding::plain);
  const auto prefix_size =
      static_cast<std::size_t>(std::ranges::mismatch(change.key, previous_key_).in1 - change.key.begin());
  append_varint(buffer_, (prefix_size << kind_bit_count) | std::to_underlying(change.kind));
  append_encoded(buffer_, change.key.substr(prefix_size));
  if (change.kind != ChangeKind::erase) append_encoded(buffer_, change.value);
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

bool for_each_change(std::string_view payload, absl::FunctionRef<void(const Change&)> visit) {
  if (payload.empty()) return true;
  Decoder decoder{payload};
  Encoding encoding{};
  if (!decoder.read(encoding)) return false;
  if (encoding == Encoding::plain) return visit_body(decoder.get_remainder(), visit);
  const std::optional<std::string> body = decompress_body(decoder);
  return body && visit_body(*body, visit);
}

}  // namespace fieldlock
