// Compares the bytes per second of one large file with those of the store alone, alternately. It also
// measures the store's PUTs per second for the sizes of workloads/hot-directory-sizes.toml.
// Usage: fieldlock-file-stream directory|s3 MIB

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cmath>
#include <ctime>
#include <random>
#include <thread>

#include "cluster/support/test_cluster.h"
#include "common/base/check.h"
#include "common/protocol/extents.h"
#include "contents/store/backends/store_backend.h"
#include "fieldlock/file_contents.h"

namespace {

using namespace fieldlock;

constexpr std::size_t mib = 1U << 20U;
constexpr int round_count = 3;
constexpr std::size_t block_thread_count = 16;
constexpr std::size_t small_put_thread_count = 64;

void measure(std::string_view name, std::size_t byte_count, const auto& run) {
  const TimePoint start_time = BootClock::now();
  const std::clock_t start_cpu_time = std::clock();
  run();
  const double seconds = std::chrono::duration<double>{BootClock::now() - start_time}.count();
  const double cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  const double gigabytes = static_cast<double>(byte_count) / 1e9;
  fmt::print("{:<10} {:6.0f} MB/s {:5.2f} CPU s/GB\n", name, gigabytes * 1000 / seconds,
             cpu_seconds / gigabytes);
}

void run_raw_requests(StoreBackend& store, std::size_t request_count, std::size_t thread_count,
                      const auto& make_request) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread{[&] {
      for (std::size_t index = 0; (index = next_index++) < request_count;)
        check(store.run_request(make_request(index)).has_value(), "the store serves the request");
    }};
  }
}

void measure_small_puts(StoreBackend& store, const std::string& block, int round) {
  constexpr std::size_t put_count = 5000;
  constexpr std::array log_bounds{0.0, 12.0, 16.0, 20.0};
  constexpr std::array weights{30.0, 33.0, 37.0};
  std::piecewise_constant_distribution<> log_size{log_bounds.begin(), log_bounds.end(), weights.begin()};
  std::minstd_rand random{std::random_device{}()};
  std::vector<SharedBytes> objects(put_count);
  for (SharedBytes& object : objects)
    object = share_bytes(block.substr(0, static_cast<std::size_t>(std::exp2(log_size(random)))));
  const TimePoint start_time = BootClock::now();
  run_raw_requests(store, put_count, small_put_thread_count, [&](std::size_t index) {
    return PutRequest{fmt::format("small/{}/{}.{}", index % 256, round, index), {objects[index]}};
  });
  fmt::print("{:<10} {:6.0f} PUTs/s\n", "store mix",
             put_count / std::chrono::duration<double>{BootClock::now() - start_time}.count());
}

}  // namespace

int main(int argument_count, char** arguments) {
  check(argument_count == 3, "the arguments are directory or s3, and a count of MiB");
  const TestCluster cluster{
      {.store = std::string_view{arguments[1]} == "s3" ? TestStore::s3 : TestStore::directory}};
  const std::size_t block_count = std::stoull(arguments[2]) * mib / max_block_bytes;
  std::string block(max_block_bytes, '\0');
  std::ranges::generate(block, std::minstd_rand{std::random_device{}()});
  std::string bytes;
  for (std::size_t index = 0; index < block_count; ++index) bytes += block;

  const SharedBytes shared_block = share_bytes(block);
  const std::shared_ptr<StoreBackend> store = open_store_backend(cluster.get_store_config().value());
  Client client = cluster.open_session();
  FileContents contents{client};
  const Descriptor null_device{::open("/dev/null", O_WRONLY | O_CLOEXEC)};
  for (int round = 0; round < round_count; ++round) {
    const auto make_name = [&](std::size_t index) {
      return fmt::format("raw/{}/{}", index % 256, (round * block_count) + index);
    };
    const std::string path = fmt::format("/{}", round);
    measure("store PUT", bytes.size(), [&] {
      run_raw_requests(*store, block_count, block_thread_count,
                       [&](std::size_t index) { return PutRequest{make_name(index), {shared_block}}; });
    });
    measure("publish", bytes.size(),
            [&] { check(contents.publish(path, bytes).has_value(), "the file is published"); });
    measure("store GET", bytes.size(), [&] {
      run_raw_requests(*store, block_count, block_thread_count,
                       [&](std::size_t index) { return GetRequest{make_name(index)}; });
    });
    measure("read", bytes.size(), [&] {
      check(contents.read_to(null_device.get(), path) == bytes.size(), "the file is read whole");
    });
    check(contents.read(path) == bytes, "the file has its bytes");
    measure_small_puts(*store, block, round);
  }
}
