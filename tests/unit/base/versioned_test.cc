#include "common/base/versioned.h"

#include <gtest/gtest.h>

#include "common/base/codec.h"
#include "common/protocol/membership.h"

namespace fieldlock {
namespace {

struct OldInner {
  std::uint32_t first = 0;
  std::uint32_t last = 0;
};
struct NewInner {
  std::uint32_t first = 0;
  Versioned<7, std::string> required;
  Versioned<8, std::uint32_t, Omission::drops> advice;
  std::uint32_t last = 0;
  bool operator==(const NewInner&) const = default;
};
struct NewOperation {
  static constexpr std::uint32_t introduced_version = 8;
};

TEST(Versioned, AnEarlierVersionHasTheEncodingWithoutTheNestedFields) {
  const std::vector<NewInner> values{{.first = 1, .advice = {9}, .last = 2}, {.first = 3, .last = 4}};
  const std::string old_bytes = encode(std::vector<OldInner>{{1, 2}, {3, 4}});
  EXPECT_EQ(encode(values, 6), old_bytes);
  EXPECT_EQ(decode<std::vector<NewInner>>(old_bytes, 6),
            (std::vector<NewInner>{{.first = 1, .last = 2}, {.first = 3, .last = 4}}));
  EXPECT_EQ(decode<std::vector<NewInner>>(encode(values, 8), 8), values);
}

TEST(Versioned, ARequiredFieldOrAlternativeIsNeverOmitted) {
  using Operation = std::variant<NewInner, NewOperation>;
  const Operation labelled = NewInner{.required = {"x"}};
  const Operation added = NewOperation{};
  EXPECT_EQ(find_required_version(Operation{}), 0);
  EXPECT_EQ(find_required_version(labelled), 7);
  EXPECT_EQ(find_required_version(added), 8);
  EXPECT_DEATH(std::ignore = encode(labelled, 6), "only fields and alternatives of its version");
  EXPECT_TRUE(decode<Operation>(encode(added, 8), 8));
  EXPECT_FALSE(decode<Operation>(encode(added, 8), 7));
}

TEST(ClusterVersions, NeverDecreaseOrExceedTheBuild) {
  const Membership membership = make_initial_membership({"", "", ""}, 1);
  const auto is_accepted = [&](ClusterVersions versions) {
    return begin_change(membership, {.versions = versions}).has_value();
  };
  EXPECT_TRUE(is_accepted({.server_version = protocol_version}));
  EXPECT_FALSE(is_accepted({.server_version = protocol_version + 1}));
  EXPECT_FALSE(is_accepted({.active_version = first_negotiated_version - 1}));
  EXPECT_FALSE(is_accepted({.active_version = first_negotiated_version + 1}));
  EXPECT_FALSE(is_accepted({.min_client_version = first_negotiated_version + 1}));
}

}  // namespace
}  // namespace fieldlock
