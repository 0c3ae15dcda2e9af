// Usage: PROGRAM read|write PATH FLAGS [--control]. Prints the results of io_uring requests.
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string>

int submit_request(io_uring& ring, bool is_write, int descriptor, char* buffer, long offset) {
  io_uring_sqe* entry = io_uring_get_sqe(&ring);
  if (is_write)
    io_uring_prep_write(entry, descriptor, buffer, 4, offset);
  else
    io_uring_prep_read(entry, descriptor, buffer, 4, offset);
  io_uring_submit(&ring);
  io_uring_cqe* completion = nullptr;
  io_uring_wait_cqe(&ring, &completion);
  const int result = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return result;
}

int main(int argument_count, char** arguments) {
  const bool is_control = argument_count > 4;
  const std::string operation = arguments[1];
  io_uring ring;
  if (io_uring_queue_init(4, &ring, 0) != 0) return 2;
  const int descriptor = open(arguments[2], std::atoi(arguments[3]));
  if (descriptor < 0) return 2;
  for (char letter : {'x', 'y', 'z'}) {
    char buffer[5] = {letter, letter, letter, letter};
    const int result =
        submit_request(ring, operation == "write", descriptor, buffer, is_control ? (letter - 'x') * 4 : -1);
    std::printf("%d:%s ", result, buffer);
  }
  std::printf("position=%ld", lseek(descriptor, 0, SEEK_CUR));
  return close(descriptor);
}
