#pragma once

// Requests about the stored results of mutations.

#include <cstdint>
#include <optional>
#include <vector>

#include "common/protocol/mutation.h"
#include "common/protocol/transaction_messages.h"

namespace fieldlock {

struct ResultLookupReply {
  std::optional<MutationResult> result;  ///< Absent if the shard has executed no copy.
};

/// Asks a former owner of a name for the result of a mutation.
struct ResultLookupRequest {
  using Result = ResultLookupReply;
  ClientId client{};
  std::uint64_t sequence = 0;
  std::uint32_t epoch = 0;
};

struct ResultReleaseRequest {
  using Result = Completion;
  struct ClientRelease {
    ClientId client{};
    ResultRelease release;
  };
  std::vector<ClientRelease> releases;
};

}  // namespace fieldlock
