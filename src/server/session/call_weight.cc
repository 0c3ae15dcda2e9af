#include "server/session/call_weight.h"

#include <span>

#include "common/base/codec.h"
#include "common/protocol/validation.h"
#include "server/session/mutation_voiding.h"

namespace fieldlock {
namespace {

/// A listing counts as one more call for this many entries.
constexpr std::size_t list_entry_count_per_call = 16;
/// A call counts as one more for this many bytes, which bounds the memory of queued calls.
constexpr std::size_t bytes_per_call = 1024;

std::size_t count_variable_bytes(const Mutation& mutation) {
  const std::size_t byte_count =
      std::span{mutation.fences}.size_bytes() + std::span{mutation.lock_fences}.size_bytes();
  if (const auto* set_xattr = std::get_if<SetXattrOperation>(&mutation.operation))
    return byte_count + set_xattr->xattr.value.size();
  if (const Publication* publication = find_publication(mutation.operation)) {
    std::size_t range_count = publication->holes.size() + publication->payload_pieces.size();
    for (const PublishedBlock& block : publication->blocks) range_count += block.pieces.size();
    return byte_count + publication->payload.size() + (range_count * sizeof(FileRange));
  }
  const auto* symlink = std::get_if<SymlinkOperation>(&mutation.operation);
  return byte_count + (symlink != nullptr ? symlink->link_target.size() : 0);
}

}  // namespace

const Credentials* find_credentials(const CallBody& body) {
  return std::visit(
      [](const auto& call) -> const Credentials* {
        if constexpr (requires { call.credentials; }) return &call.credentials;
        return nullptr;
      },
      body);
}

std::size_t get_call_weight(const CallBody& body) {
  const Credentials* credentials = find_credentials(body);
  // The names of targets are omitted: a call has two at most, which are together below bytes_per_call.
  std::size_t byte_count =
      credentials != nullptr ? std::span{credentials->supplementary_gids}.size_bytes() : 0;
  std::size_t weight = 1;
  if (const auto* mutation = std::get_if<Mutation>(&body)) {
    byte_count += count_variable_bytes(*mutation);
    if (is_void_request(*mutation)) weight = void_request_weight;
  } else if (const auto* read = std::get_if<ReadCall>(&body)) {
    for (const PathStep& step : read->further_steps) byte_count += sizeof(PathStepResult) + step.name.size();
    for (const Mutation& chained : read->chained_mutations)
      byte_count +=
          count_variable_bytes(chained) + std::span{chained.credentials.supplementary_gids}.size_bytes();
  } else if (const auto* list = std::get_if<ListCall>(&body)) {
    weight += list->limit / list_entry_count_per_call;
    for (const ListPosition& position : list->cursor) byte_count += position.name.size();
  } else if (const auto* file_call = std::get_if<FileCall>(&body)) {
    if (const auto* report = std::get_if<RetentionReport>(&file_call->request))
      byte_count += std::span{report->inodes}.size_bytes();
  } else if (const auto* lock_call = std::get_if<FileLockCall>(&body)) {
    byte_count += encode(*lock_call).size();
  }
  return weight + (byte_count / bytes_per_call);
}

}  // namespace fieldlock
