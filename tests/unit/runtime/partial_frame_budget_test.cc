#include "server/runtime/partial_frame_budget.h"

#include <gtest/gtest.h>

namespace fieldlock {
namespace {

TEST(PartialFrameBudget, ClosesTheNewestConnectionOfTheLargestCertificate) {
  constexpr std::size_t half = PartialFrameBudget::max_byte_count / 2;
  PartialFrameBudget budget;
  budget.set_byte_count(CertificateSerial{1}, ConnectionId{1}, half);
  budget.set_byte_count(CertificateSerial{1}, ConnectionId{2}, 1);
  budget.set_byte_count(CertificateSerial{1}, ConnectionId{2}, half);
  EXPECT_EQ(budget.find_excess_connection(), std::nullopt);
  budget.set_byte_count(CertificateSerial{2}, ConnectionId{3}, 1);
  EXPECT_EQ(budget.find_excess_connection(), ConnectionId{2});
  budget.set_byte_count(CertificateSerial{1}, ConnectionId{2}, 0);
  EXPECT_EQ(budget.find_excess_connection(), std::nullopt);
}

}  // namespace
}  // namespace fieldlock
