#include "server/session/call_weight.h"

#include <span>

#include "common/base/encoded_size.h"
#include "common/protocol/mutation_weight.h"
#include "common/protocol/validation.h"
#include "server/session/mutation_voiding.h"

namespace fieldlock {
namespace {

/// A listing counts as one more call for this many entries.
constexpr std::size_t list_entry_count_per_call = 16;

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
  if (const auto* mutation = std::get_if<Mutation>(&body))
    return get_mutation_weight(*mutation) + (is_void_request(*mutation) ? void_request_weight - 1 : 0);
  const Credentials* credentials = find_credentials(body);
  std::size_t byte_count =
      credentials != nullptr ? std::span{credentials->supplementary_gids}.size_bytes() : 0;
  std::size_t weight = 1;
  if (const auto* read = std::get_if<ReadCall>(&body)) {
    for (const PathStep& step : read->further_steps) byte_count += sizeof(PathStepResult) + step.name.size();
    for (const Mutation& chained : read->chained_mutations) byte_count += count_variable_bytes(chained);
  } else if (const auto* list = std::get_if<ListCall>(&body)) {
    weight += list->limit / list_entry_count_per_call;
    for (const ListPosition& position : list->cursor) byte_count += position.name.size();
  } else {
    byte_count = get_max_encoded_size(body);
  }
  return weight + (byte_count / bytes_per_call);
}

}  // namespace fieldlock
