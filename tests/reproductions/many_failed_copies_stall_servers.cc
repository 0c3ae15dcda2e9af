// Usage: PROGRAM CONFIG INODE COUNT. Reserves generations of an abandoned file until COUNT, as each failed
// copy of a mount does.
#include <cstdio>
#include <semaphore>
#include <string>
#include <utility>

#include "fieldlock/client.h"

int main(int /*argc*/, char** argv) {
  using namespace fieldlock;
  constexpr int window_size = 2000;
  auto cluster = Cluster::open(argv[1]).value();
  Client client = cluster.open_session().value();
  const InodeId inode{std::stoull(argv[2])};
  const std::uint64_t generation_count = std::stoull(argv[3]);
  for (std::uint64_t previous_first = 0;;) {
    const auto first =
        client.call(Stat{inode, Groups::size}).value().attributes.size->content.last_generation + 1;
    // A server that refuses further reservations ends the loop too.
    if (first > generation_count || std::exchange(previous_first, first) == first)
      return std::printf("reserved %lu generations\n", first - 1) < 0;
    std::counting_semaphore<> completions{0};
    for (std::uint64_t generation = first; generation < first + window_size; ++generation) {
      client.call_async(SetSize{.location = inode, .step = write_lock::ReserveGeneration{generation}}, {},
                        [&](const Result<EmptyReply>& /*result*/) { completions.release(); });
    }
    for (int index = 0; index < window_size; ++index) completions.acquire();
  }
}
