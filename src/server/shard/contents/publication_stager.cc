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

/// Counts `request` in `count` and `byte_count` while the result exists.
[[nodiscard]] auto count_wait(const auto& request, std::size_t& count, std::size_t& byte_count) {
  const std::size_t size = get_max_encoded_size(request);
  ++count;
  byte_count += size;
  return absl::Cleanup{[&count, &byte_count, size] {
    --count;
    byte_count -= size;
  }};
}

PublicationStager::Staging make_staging(StoreResult<Packer::Placement> placement, InodeId new_inode = {}) {
  if (!placement && placement.error().kind != StoreErrorKind::no_space) return {.is_refused = true};
  if (!placement) return {.publication = StagedPublication{Status::no_space}};
  const ObjectId pack = *placement->pack;
  return {.publication =
              StagedPublication{Status::ok, pack.epoch, pack, placement->row, placement->offset, new_inode},
          .placement = std::move(*placement)};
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
    if (is_full()) co_return false;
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

auto PublicationStager::refuse_publication() -> Staging {
  context_.counters.record("contents.publication_delayed");
  return {.is_refused = true};
}

auto PublicationStager::stage_publication(InodeId inode, ClientId client, const Publication& publication)
    -> Task<Staging> {
  if (!space_.has_store || !co_await wait_until_applicable(inode, client, publication)) co_return {};
  if (!has_valid_checksums(inode, publication))
    co_return {.publication = StagedPublication{Status::invalid_argument}};
  const bool needs_pack = !is_payload_inline(publication);
  if (!needs_pack && publication.blocks.empty()) co_return {.publication = StagedPublication{}};
  if (is_full()) co_return refuse_publication();
  const auto wait = count_wait(publication, waiting_count_, waiting_bytes_);
  const NamespaceEpoch epoch = co_await store_.wait_for_epoch();
  if (store_.get_location().is_directory() && !publication.blocks.empty()) {
    if (const Status status = co_await find_blocks(inode, publication, epoch); status != Status::ok)
      co_return {.is_refused = status == Status::retry, .publication = StagedPublication{status}};
  }
  if (!needs_pack) co_return {.publication = StagedPublication{.epoch = epoch}};
  const Packer::Payload payload{inode, publication.payload_pieces, publication.payload};
  co_return make_staging(co_await packer_.pack_payload(payload));
}

auto PublicationStager::stage_new_file(InodeId new_inode, const PublishOperation& publish) -> Task<Staging> {
  if (!space_.has_store) co_return {.publication = StagedPublication{Status::not_supported}};
  if (is_full()) co_return refuse_publication();
  const auto wait = count_wait(publish, waiting_count_, waiting_bytes_);
  co_await store_.wait_for_epoch();
  const FileRange piece{0, publish.bytes.size()};
  const Packer::Payload payload{new_inode, {&piece, 1}, publish.bytes, /*has_checksums=*/false};
  co_return make_staging(co_await packer_.pack_payload(payload), new_inode);
}

}  // namespace fieldlock
