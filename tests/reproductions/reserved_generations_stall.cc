// Arguments: client.toml, CALL_COUNT, STEP ("reserve" or "clear").
// Creates /scratch/file with an abandoned generation, and sends up to CALL_COUNT SetSize calls with that
// step.
#include <cstdio>
#include <cstdlib>
#include <latch>
#include <string_view>

#include "fieldlock/client.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace fieldlock;
  constexpr int batch_size = 4000;
  const std::uint64_t call_count = std::atoll(arguments[2]);
  const bool should_reserve = std::string_view{arguments[3]} == "reserve";
  Client client = Cluster::open(arguments[1])->open_session().value();
  const InodeId inode = client.call(Create{.location = "/scratch/file", .writer = WriterId{1}}).value().inode;
  // A second writer breaks the write lock after one lease, which marks the generation as abandoned.
  (void)client.call(SetSize{.location = inode, .step = write_lock::Acquire{WriterId{2}}}).value();
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{70};
  std::uint64_t last_generation = 0;
  for (std::uint64_t sent_count = 0; sent_count < call_count && std::chrono::steady_clock::now() < deadline;
       sent_count += batch_size) {
    std::latch remaining_calls{batch_size};
    for (int index = 1; index <= batch_size; ++index) {
      SetSize request{.location = inode, .step = write_lock::ClearPrivileges{}};
      if (should_reserve) request.step = write_lock::ReserveGeneration{last_generation + index};
      client.call_async(request, {}, [&](auto /*result*/) { remaining_calls.count_down(); });
    }
    remaining_calls.wait();
    last_generation = client.stat(inode, Groups::size).value().attributes.size->content.last_generation;
  }
  std::printf("last_generation is %llu\n", static_cast<unsigned long long>(last_generation));
}
