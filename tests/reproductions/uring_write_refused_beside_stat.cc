// Usage: PROGRAM PATH DURATION_S. Writes each block of a new file once, in the order 0, 2, 1, 3, 5, 4 and so
// on. Prints the counts of writes and of ESTALE results.
#include <fcntl.h>
#include <liburing.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <ctime>

int main(int /*argument_count*/, char** arguments) {
  io_uring ring{};
  const int descriptor = ::open(arguments[1], O_WRONLY);
  if (descriptor < 0 || io_uring_queue_init(1, &ring, 0) != 0) return 1;
  const std::array<char, 512> block{'x'};
  long write_count = 0;
  long refused_count = 0;
  for (const std::time_t end_time = std::time(nullptr) + std::atoi(arguments[2]);
       std::time(nullptr) < end_time;) {
    for (const long index : {write_count, write_count + 2, write_count + 1}) {
      io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, block.data(), block.size(),
                          index * block.size());
      io_uring_cqe* completion = nullptr;
      if (io_uring_submit(&ring) != 1) return 1;
      int result = -EINTR;
      while (result == -EINTR) result = io_uring_wait_cqe(&ring, &completion);
      if (result == 0) result = completion->res;
      if (result < 0 && result != -ESTALE) {
        std::fprintf(stderr, "write %ld failed with errno %d\n", write_count, -result);
        return 1;
      }
      refused_count += completion->res == -ESTALE ? 1 : 0;
      io_uring_cqe_seen(&ring, completion);
      ++write_count;
    }
  }
  std::printf("%ld %ld\n", write_count, refused_count);
}
