// Usage: exit_from_thread_crashes CLIENT_TOML main|thread DELAY_US
// Four threads call a static Client. After DELAY_US microseconds, the main thread or another one calls
// exit(0).
#include <fieldlock/client.h>

#include <cstdlib>
#include <string>
#include <thread>
#include <tuple>

int main(int /*argument_count*/, char** arguments) {
  static fieldlock::Client client = fieldlock::Cluster::open(arguments[1]).value().open_session().value();
  for (int index = 0; index < 4; ++index) {
    std::thread{[] {
      while (true) std::ignore = client.stat("/");
    }}.detach();
  }
  const auto exit_after_delay = [&] {
    std::this_thread::sleep_for(std::chrono::microseconds{std::stoi(arguments[3])});
    std::exit(EXIT_SUCCESS);
  };
  if (std::string{arguments[2]} == "main") exit_after_delay();
  std::thread{exit_after_delay}.join();
}
