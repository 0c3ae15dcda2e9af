// Usage: exiting_client SCENARIO CLIENT_TOML DELAY_US
// Ends the process DELAY_US microseconds after it has begun to use a client. The exit code is 0 on success.

#include <fieldlock/client.h>
#include <fieldlock/fieldlock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <map>
#include <span>
#include <string>
#include <thread>

namespace {

using namespace fieldlock;

struct Arguments {
  const char* config_path = nullptr;
  std::chrono::microseconds delay{};
};

void require(bool condition) {
  if (!condition) std::abort();
}

Client open_client(const Arguments& arguments) {
  return Cluster::open(arguments.config_path).value().open_session().value();
}

void exit_during_connect(const Arguments& arguments) {
  Client client = open_client(arguments);
  client.call_async(Totals{"/"}, {}, [](const auto& /*result*/) {});
  std::this_thread::sleep_for(arguments.delay);
  std::exit(EXIT_SUCCESS);
}

void exit_from_callback(const Arguments& arguments) {
  static Client client = open_client(arguments);
  client.call_async(Totals{"/"}, {}, [](const auto& /*result*/) { std::exit(EXIT_SUCCESS); });
  while (true) pause();
}

void call_static_client_from_threads(const Arguments& arguments) {
  static Client client = open_client(arguments);
  for (int index = 0; index < 2; ++index) {
    std::thread{[] {
      while (true) std::ignore = client.stat("/");
    }}.detach();
  }
  std::this_thread::sleep_for(arguments.delay);
}

void repeat_call(Client& client) {
  client.call_async(Totals{"/"}, {}, [&client](const auto& /*result*/) { repeat_call(client); });
}

void destroy_client_with_repeating_callback(const Arguments& arguments) {
  Client client = open_client(arguments);
  repeat_call(client);
  std::this_thread::sleep_for(arguments.delay);
}

void call_from_exit_handler(const Arguments& arguments) {
  static fieldlock_cluster* cluster = nullptr;
  static fieldlock_client* client = nullptr;
  require(std::atexit([] {
            require(fieldlock_open_cluster("/absent/client.toml", &cluster) != FIELDLOCK_OK);
            require(fieldlock_get_errno(fieldlock_unlink(client, {0, "/absent"}, nullptr)) == ENOENT);
            fieldlock_close_session(client);
            fieldlock_close_cluster(cluster);
          }) == 0);
  require(fieldlock_open_cluster(nullptr, &cluster) != FIELDLOCK_OK);
  require(fieldlock_open_cluster(arguments.config_path, &cluster) == FIELDLOCK_OK);
  require(fieldlock_open_session(cluster, &client) == FIELDLOCK_OK);
}

void exit_in_forked_child(const Arguments& arguments) {
  static const Cluster unused_cluster = Cluster::open(arguments.config_path).value();
  static Client client = open_client(arguments);
  client.call_async(Totals{"/"}, {}, [](const auto& /*result*/) {});
  std::this_thread::sleep_for(arguments.delay);
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    require(client.stat("/").error().status == Status::invalid_argument);
    require(open_client(arguments).stat("/").has_value());
    return;
  }
  int wait_status = 0;
  require(waitpid(child, &wait_status, 0) == child && wait_status == 0);
  require(client.stat("/").has_value());
}

}  // namespace

int main(int argument_count, char** argument_values) {
  const std::span values{argument_values, static_cast<std::size_t>(argument_count)};
  require(values.size() == 4);
  const auto run_scenario =
      std::map<std::string, void (*)(const Arguments&)>{
          {"during_connect", exit_during_connect},
          {"from_callback", exit_from_callback},
          {"static_client", call_static_client_from_threads},
          {"repeating_callback", destroy_client_with_repeating_callback},
          {"exit_handler", call_from_exit_handler},
          {"forked_child", exit_in_forked_child},
      }
          .at(values[1]);
  run_scenario({values[2], std::chrono::microseconds{std::stoi(values[3])}});
}
