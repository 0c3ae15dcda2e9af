#include "mount/fuse/fuse_log.h"

#include <fuse3/fuse_log.h>

#include <array>
#include <cstdarg>
#include <cstdio>
#include <string_view>

#include "common/json/terminal_escape.h"

namespace fieldlock::mount {

void install_fuse_log_handler() {
  fuse_set_log_func([](fuse_log_level /*level*/, const char* format, va_list arguments) {
    std::array<char, 8192> buffer{};
    if (std::vsnprintf(buffer.data(), buffer.size(), format, arguments) < 0) return;
    std::string_view message{buffer.data()};
    if (message.ends_with('\n')) message.remove_suffix(1);
    print_diagnostic("fieldlock", message);
  });
}

}  // namespace fieldlock::mount
