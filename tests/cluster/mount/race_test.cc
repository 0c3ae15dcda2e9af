// System calls of which the kernel decides a part from replies that another mount can outdate.

#include <fcntl.h>
#include <fmt/format.h>

#include <barrier>
#include <cstdio>
#include <future>
#include <set>
#include <thread>
#include <vector>

#include "cluster/mount/mount_fixture.h"

namespace fieldlock {
namespace {

using MountRaces = Mount;

TEST_F(MountRaces, OneOfTwoEqualRenamesSucceeds) {
  constexpr int round_count = 300;
  const auto get_source = [](int round) { return fmt::format("queued/{}", round); };
  for (const char* name : {"queued", "claimed"}) std::filesystem::create_directory(first_->get_path(name));
  Client client = cluster_->open_session();
  for (int round = 0; round < round_count; ++round) {
    const std::string path = "/" + get_source(round);
    ASSERT_TRUE(round % 3 == 0 ? client.call(Mkdir{path}) : client.call(Create{path}));
  }
  std::barrier barrier{2};
  const auto rename_sources = [&](const TestMount* mount, Duration delay_step) {
    std::vector<int> error_numbers;
    for (int round = 0; round < round_count; ++round) {
      barrier.arrive_and_wait();
      // The delay moves this mount's two lookups across the commit of the other mount's rename.
      std::this_thread::sleep_for(round % 50 * delay_step);
      error_numbers.push_back(
          get_error_number(std::rename(mount->get_path(get_source(round)).c_str(),
                                       mount->get_path(fmt::format("claimed/{}", round)).c_str())));
    }
    return error_numbers;
  };
  auto other = std::async(std::launch::async, rename_sources, &*second_, 20us);
  const std::vector<int> first_errors = rename_sources(&*first_, 0us);
  const std::vector<int> second_errors = other.get();
  for (int round = 0; round < round_count; ++round)
    EXPECT_EQ((std::set{first_errors[round], second_errors[round]}), (std::set{0, ENOENT}))
        << "round " << round;
}

}  // namespace
}  // namespace fieldlock
