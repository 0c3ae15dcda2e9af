#include "common/net/socket_reader.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <string>
#include <vector>

namespace fieldlock {
namespace {

class SocketReaderTest : public testing::Test {
 public:
  SocketReaderTest() {
    const Descriptor listener{socket(AF_INET, SOCK_STREAM, 0)};
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-reinterpret-cast)
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t length = sizeof(address);
    const int enabled = 1;
    EXPECT_TRUE(bind(listener.get(), generic_address, length) == 0 && listen(listener.get(), 1) == 0 &&
                getsockname(listener.get(), generic_address, &length) == 0 &&
                connect(sender.get(), generic_address, length) == 0 &&
                setsockopt(sender.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0);
    receiver = Descriptor{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)};
  }

  bool wait_for_input(int timeout_ms = 10'000) {
    pollfd request{.fd = receiver.get(), .events = POLLIN};
    return poll(&request, 1, timeout_ms) == 1;
  }

  void send_bytes(const std::string& bytes) {
    EXPECT_EQ(send(sender.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  /// Reads until `byte_count` bytes have arrived, or the input ends.
  std::string read_bytes(std::size_t byte_count = SIZE_MAX) {
    std::string bytes;
    while (bytes.size() < byte_count && error_number < 0 && wait_for_input()) {
      const auto input = reader.read(receiver, buffer);
      if (!input) error_number = input.error();
      bytes += input.value_or("");
    }
    return bytes;
  }

  Descriptor sender{socket(AF_INET, SOCK_STREAM, 0)};
  Descriptor receiver;
  SocketReader reader;
  std::vector<char> buffer = std::vector<char>(20'000);
  int error_number = -1;
};

TEST_F(SocketReaderTest, DeliversEachByteOnceAndLeavesTheSocketUnreadable) {
  char next_byte = 0;
  for (const std::size_t byte_count : {1, 1, 100, 19'999, 1, 20'000, 20'001, 1, 16'384, 16'385, 2}) {
    std::string bytes(byte_count, '\0');
    for (char& byte : bytes) byte = next_byte = static_cast<char>((next_byte + 1) % 127);
    send_bytes(bytes);
    EXPECT_EQ(read_bytes(byte_count), bytes);
    EXPECT_FALSE(wait_for_input(0));
  }
}

TEST_F(SocketReaderTest, ReportsTheEndOfTheInputAfterTheLastByte) {
  send_bytes("last");
  sender = Descriptor{};
  EXPECT_EQ(read_bytes(), "last");
  EXPECT_EQ(error_number, 0);
}

TEST_F(SocketReaderTest, ReportsAResetAfterTheLastByte) {
  send_bytes("last");
  const linger abortive_close{.l_onoff = 1, .l_linger = 0};
  setsockopt(sender.get(), SOL_SOCKET, SO_LINGER, &abortive_close, sizeof(abortive_close));
  sender = Descriptor{};
  EXPECT_EQ(read_bytes(), "last");
  EXPECT_EQ(error_number, ECONNRESET);
}

TEST_F(SocketReaderTest, ClosesWithoutAReset) {
  send_bytes("last");
  EXPECT_EQ(read_bytes(4), "last");
  reader.discard_retained_byte(receiver);
  receiver = Descriptor{};
  EXPECT_EQ(recv(sender.get(), buffer.data(), buffer.size(), 0), 0);
}

}  // namespace
}  // namespace fieldlock
