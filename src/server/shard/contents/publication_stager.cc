#include "server/shard/contents/publication_stager.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/encoded_size.h"
#include "contents/format/pieces.h"

namespace fieldlock {
namespace {

bool has_valid_checksums(InodeId inode, const Publication& publication) {
  std::string_view payload = publication.payload;
  for (const FileRange& piece : publication.payload_pieces) {
    const std::string_view encoded = payload.substr(0, get_encoded_size(piece));
    if (!verify_piece(inode, piece, encoded)) return false;
    payload.remove_prefix(encoded.size());
  }
  return payload.empty();
}

/// Counts `publication` in `count` and `byte_count` while the result exists.
[[nodiscard]] auto count_wait(const Publication& publication, std::size_t& count, std::size_t& byte_count) {
  const std::size_t size = get_max_encoded_size(publication);
  ++count;
  byte_count += size;
  return absl::Cleanup{[&count, &byte_count, size] {
    --count;
    byte_count -= size;
  }};
}

}  // namespace

Task<bool> PublicationStager::wait_until_applicable(InodeId inode, ClientId client,
                                                    const Publication& publication) {
  while (true) {
    Workspace workspace{space_};
    const PublicationState state = co_await compute_with_rows(workspace, [&](Workspace& rows) {
      return classify_publication(get_map_state(rows.read_inode(inode).value_or(InodeRow{})), client,
                                  publication);
    });
    if (state != PublicationState::awaits_trim) co_return state == PublicationState::applicable;
    // The plan then answers Status::retry.
    if (waiting_count_ >= options_.max_waiting_count || waiting_bytes_ >= options_.max_waiting_bytes)
      co_return false;
    const auto wait = count_wait(publication, waiting_count_, waiting_bytes_);
    context_.counters.record("contents.trim_awaited");
    co_await trimmer_.wait_for_trim(inode);
  }
}

// A client may have written to a copy of a directory store, which nobody else can read.
Task<Status> PublicationStager::find_blocks(InodeId inode, const Publication& publication,
                                            NamespaceEpoch epoch) {
  std::vector<Future<StoreResult<std::string>>> reads;
  for (const PublishedBlock& block : publication.blocks) {
    const ObjectId object{epoch, publication.generation, publication.number, block.index};
    reads.push_back(store_.get_objects().get_object(
        {make_object_name(inode, object), get_encoded_size(block.pieces) - 1, 2}));
  }
  for (const auto& read : reads) {
    const StoreResult<std::string> last_byte = co_await read;
    if (last_byte && last_byte->size() == 1) continue;
    store_.report_failure(last_byte ? "a client's block has a wrong size" : last_byte.error().message);
    if (!last_byte && last_byte.error().kind != StoreErrorKind::not_found) co_return Status::retry;
    context_.counters.record("contents.block_missing");
    co_return Status::no_data;
  }
  co_return Status::ok;
}

Task<Status> PublicationStager::pack_payload(InodeId inode, const Publication& publication,
                                             Staging& staging) {
  StoreResult<Packer::Placement> placement =
      co_await packer_.pack_payload(inode, publication.payload_pieces, publication.payload);
  if (!placement)
    co_return placement.error().kind == StoreErrorKind::no_space ? Status::no_space : Status::retry;
  staging.pack = std::move(placement->pack);
  staging.publication = {Status::ok, staging.pack->epoch, *staging.pack, placement->row, placement->offset};
  co_return Status::ok;
}

auto PublicationStager::stage_publication(InodeId inode, ClientId client, const Publication& publication)
    -> Task<Staging> {
  if (!space_.has_store || !co_await wait_until_applicable(inode, client, publication)) co_return {};
  if (!has_valid_checksums(inode, publication))
    co_return {.publication = StagedPublication{Status::invalid_argument}};
  const bool needs_pack = !is_payload_inline(publication);
  if (!needs_pack && publication.blocks.empty()) co_return {.publication = StagedPublication{}};
  if (waiting_count_ >= options_.max_waiting_count || waiting_bytes_ >= options_.max_waiting_bytes) {
    context_.counters.record("contents.publication_delayed");
    co_return {.is_refused = true};
  }
  const auto wait = count_wait(publication, waiting_count_, waiting_bytes_);
  const NamespaceEpoch epoch = co_await store_.wait_for_epoch();
  Staging staging{.publication = StagedPublication{.epoch = epoch}};
  Status status = Status::ok;
  if (store_.get_location().is_directory()) status = co_await find_blocks(inode, publication, epoch);
  if (status == Status::ok && needs_pack) status = co_await pack_payload(inode, publication, staging);
  if (status == Status::ok) co_return staging;
  co_return {.is_refused = status == Status::retry, .publication = StagedPublication{status}};
}

}  // namespace fieldlock
