#include "client/runtime/client_process.h"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>

namespace fieldlock::client {

ClientProcess read_client_process() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), HOST_NAME_MAX);
  passwd entry{};
  passwd* user = nullptr;
  std::array<char, 4096> entry_strings{};
  getpwuid_r(geteuid(), &entry, entry_strings.data(), entry_strings.size(), &user);
  return {.host = host.data(),
          .pid = static_cast<std::uint32_t>(getpid()),
          .user = user != nullptr ? user->pw_name : std::to_string(geteuid()),
          .program = program_invocation_short_name};
}

}  // namespace fieldlock::client
