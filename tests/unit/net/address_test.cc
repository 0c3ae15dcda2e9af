#include "common/net/address.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

TEST(AddressTest, ParsesWhatItFormats) {
  for (const Address& address :
       {Address{"127.0.0.1", 1}, Address{"::1", 65535}, Address{"meta-3.example", 7400}}) {
    EXPECT_EQ(parse_address(format_address(address)), address);
  }
}

TEST(AddressTest, RejectsMalformedText) {
  for (const char* text : {"", "host", "host:", ":80", "host:0", "host:65536", "host:-1", "host:80x",
                           "::1:80", "[host]:80", "[host:80]:80", "two words:80"}) {
    EXPECT_FALSE(parse_address(text)) << text;
  }
}

}  // namespace
}  // namespace fieldlock
