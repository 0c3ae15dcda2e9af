// Measures creates/s and stats/s of one C++ thread. measure.py makes the same calls from Python.

#include <fmt/format.h>

#include <semaphore>

#include "common/base/check.h"
#include "common/net/random_seed.h"
#include "fieldlock/client.h"

namespace {

using namespace fieldlock;

constexpr std::size_t blocking_file_count = 2000;
constexpr std::size_t batch_file_count = 50'000;
constexpr std::size_t cached_stat_count = 500'000;
constexpr std::ptrdiff_t batch_call_count = 1024;

template <class Request>
void print_rate(std::string_view label, Client& client, const std::vector<std::string>& paths,
                bool is_batch) {
  // Shared, because the last callback may still be inside release when this function returns.
  const auto free_slots = std::make_shared<std::counting_semaphore<>>(batch_call_count);
  const auto start_time = std::chrono::steady_clock::now();
  for (const std::string& path : paths) {
    if (!is_batch) {
      check(client.call(Request{path}).has_value(), "the call succeeds");
      continue;
    }
    free_slots->acquire();
    client.call_async(Request{path}, {}, [free_slots](const auto& result) {
      check(result.has_value(), "the call succeeds");
      free_slots->release();
    });
  }
  for (std::ptrdiff_t index = 0; index < batch_call_count; ++index) free_slots->acquire();
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  fmt::print("{} {}: {:.0f}/s\n", is_batch ? "batch" : "blocking", label, paths.size() / duration.count());
}

void measure_rates(const Cluster& cluster, bool is_batch) {
  Client client = cluster.open_session().value();
  const std::string directory = fmt::format("/{:016x}", read_random_seed());
  check(client.call(Mkdir{directory}).has_value(), "the directory is created");
  std::vector<std::string> paths;
  for (std::size_t index = 0; index < (is_batch ? batch_file_count : blocking_file_count); ++index) {
    paths.push_back(fmt::format("{}/{}", directory, index));
  }
  print_rate<Create>("create", client, paths, is_batch);
  print_rate<Stat>("uncached stat", client, paths, is_batch);
  // A busy server grants only popular names, so one name is read repeatedly.
  print_rate<Stat>("cached stat", client, std::vector(cached_stat_count, paths.front()), is_batch);
}

}  // namespace

int main(int argument_count, char** arguments) {
  check(argument_count == 2, "the only argument is the path of client.toml");
  const Cluster cluster = Cluster::open(arguments[1]).value();
  measure_rates(cluster, false);
  measure_rates(cluster, true);
}
