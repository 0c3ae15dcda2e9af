// Fuzzes what recovery reads: segments, and the change batches in their records.

#include <fuzzer/FuzzedDataProvider.h>

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "server/storage/change_coalescer.h"
#include "server/storage/segment_format.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_batch_count = 4;
constexpr std::size_t max_payload_size = 600;

/// Random bytes never pass a checksum, so the input describes a valid segment and one edit to it.
struct WrittenSegment {
  std::string bytes;
  std::vector<JournalRecord> records;  ///< One in each batch, which is one block.
};

WrittenSegment write_segment(FuzzedDataProvider& input, const SegmentIdentity& identity) {
  BlockBuffer blocks;
  encode_segment_header(identity, blocks);
  WrittenSegment segment{.bytes = std::string{blocks.get_bytes()}};
  while (segment.records.size() < max_batch_count && input.ConsumeBool()) {
    const SharedBytes payload = share_bytes(input.ConsumeRandomLengthString(max_payload_size));
    segment.records.emplace_back(EntryRecord{.payload = payload});
    encode_batch(identity, {.offset = segment.bytes.size(), .first_sequence = segment.records.size()},
                 encode(std::vector{segment.records.back()}), blocks);
    segment.bytes += blocks.get_bytes();
  }
  return segment;
}

void check_edited_segment(WrittenSegment segment, FuzzedDataProvider& input) {
  const auto offset = input.ConsumeIntegralInRange<std::size_t>(0, segment.bytes.size() - 1);
  const std::string edit =
      input.ConsumeRandomLengthString(journal_block_size - (offset % journal_block_size));
  const auto parsed = parse_segment(segment.bytes.replace(offset, edit.size(), edit));
  const bool is_edit_in_last_batch =
      offset / journal_block_size == segment.records.size() && !segment.records.empty();
  check(parsed || !is_edit_in_last_batch, "a torn last batch is not damage");
  if (!parsed) return;
  if (is_edit_in_last_batch && parsed->records.size() < segment.records.size()) segment.records.pop_back();
  check(encode(parsed->records) == encode(segment.records), "only the last batch is lost without an error");
}

void check_payloads(const std::vector<JournalRecord>& records) {
  std::vector<SharedBytes> payloads;
  for (const JournalRecord& record : records) payloads.push_back(std::get<EntryRecord>(record).payload);
  std::optional<std::string> previous_key;
  const bool is_well_formed = for_each_net_change(payloads, [&](const Change& change) {
    check(!previous_key || *previous_key < change.key, "net changes are in ascending key order");
    previous_key = change.key;
  });
  check(is_well_formed || !previous_key, "malformed payloads yield no change");
}

void check_arbitrary_body(WrittenSegment segment, const SegmentIdentity& identity, std::string_view body) {
  BlockBuffer blocks;
  encode_batch(identity, {.offset = segment.bytes.size(), .first_sequence = segment.records.size() + 1}, body,
               blocks);
  check(parse_segment(segment.bytes.append(blocks.get_bytes())).has_value() ==
            decode<std::vector<JournalRecord>>(body).has_value(),
        "a batch with valid checksums is damage exactly if its body is malformed");
}

}  // namespace
}  // namespace fieldlock

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fieldlock;
  FuzzedDataProvider input{data, size};
  const SegmentIdentity identity{.generation = input.ConsumeIntegral<std::uint8_t>()};
  const WrittenSegment segment = write_segment(input, identity);
  check_edited_segment(segment, input);
  check_payloads(segment.records);
  check_arbitrary_body(segment, identity, input.ConsumeRemainingBytesAsString());
  return 0;
}
