// One C++ process of tests/cluster/mount/measure-rates. It makes blocking calls, and prints their count.

#include <fmt/format.h>

#include <thread>

#include "common/base/check.h"
#include "fieldlock/client.h"

namespace {

using namespace fieldlock;
using Clock = std::chrono::steady_clock;

constexpr std::uint32_t file_mode = 0600;

Clock::time_point parse_time(const char* text) {
  return Clock::time_point{std::chrono::nanoseconds{std::stoll(text)}};
}

bool run_operation(Client& client, std::string_view operation, const std::string& path) {
  if (operation == "create") return client.call(Create{path, file_mode}).has_value();
  const Result<StatReply> reply = client.stat(path);
  if (operation == "stat") return reply && reply->attributes.ownership->mode == file_mode;
  return !reply && reply.error().status == Status::not_found;
}

}  // namespace

int main(int argument_count, char** arguments) {
  check(argument_count == 7, "the arguments are CONFIG OPERATION PATH_PREFIX NAME_COUNT START_NS END_NS");
  Client client = Cluster::open(arguments[1]).value().open_session().value();
  const std::string_view operation = arguments[2];
  const std::string path_prefix = arguments[3];
  const std::uint64_t name_count = std::stoull(arguments[4]);
  const Clock::time_point end_time = parse_time(arguments[6]);
  check(client.stat("/").has_value(), "the session connects");
  std::this_thread::sleep_until(parse_time(arguments[5]));
  std::uint64_t call_count = 0;
  for (; Clock::now() < end_time; ++call_count) {
    check(run_operation(client, operation, path_prefix + std::to_string(call_count % name_count)),
          "the call has the expected result");
  }
  fmt::print("{}\n", call_count);
}
