#pragma once

// One request at a time through the kernel's asynchronous interfaces. The results are those of pread and
// pwrite.

#include <sys/types.h>

#include <cstdint>
#include <span>
#include <string_view>

namespace fieldlock::page_scenarios {

/// Where the kernel refuses an interface, preadv2 and pwritev2 replace it.
enum class AsyncInterface : std::uint8_t { io_uring, aio };

/// For io_uring, an offset of -1 is the file position.
ssize_t read_async(AsyncInterface interface, int descriptor, std::span<char> buffer, off_t offset);
ssize_t write_async(AsyncInterface interface, int descriptor, std::string_view bytes, off_t offset,
                    int flags = 0);

}  // namespace fieldlock::page_scenarios
