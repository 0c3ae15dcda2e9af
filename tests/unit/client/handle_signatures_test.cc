#include "client/handle_signatures.h"

#include <gtest/gtest.h>

namespace fieldlock::client {
namespace {

std::vector<std::uint64_t> list_macs(HandleSignatures& signatures, std::uint64_t inode) {
  Call call{.body = LocateCall{InodeId{inode}}};
  signatures.attach_handles(call);
  std::vector<std::uint64_t> macs;
  for (const SignedHandle& handle : call.handles) macs.push_back(handle.mac);
  return macs;
}

TEST(HandleSignatures, OnlyARetainedHandleOutlivesAFullTable) {
  HandleSignatures signatures{4};
  signatures.record_handles({{InodeId{2}, 0, 20}, {InodeId{3}, 0, 30}});
  signatures.retain_handle(InodeId{2});
  const auto fill_table = [&] {
    for (std::uint64_t inode = 100; inode < 120; ++inode) signatures.record_handles({{InodeId{inode}, 0, 1}});
  };
  fill_table();
  EXPECT_EQ(list_macs(signatures, 2), std::vector<std::uint64_t>{20});
  EXPECT_TRUE(list_macs(signatures, 3).empty());
  signatures.release_handle(InodeId{2});
  EXPECT_EQ(list_macs(signatures, 2), std::vector<std::uint64_t>{20});
  fill_table();
  EXPECT_TRUE(list_macs(signatures, 2).empty());
}

TEST(HandleSignatures, AnOpenFilePresentsEveryAccessThatItHasHad) {
  HandleSignatures signatures;
  signatures.record_handles({{InodeId{2}, 4, 40}, {InodeId{2}, 2, 20}, {InodeId{2}, 0, 1}});
  EXPECT_EQ(list_macs(signatures, 2).size(), 1);
  signatures.retain_handle(InodeId{2});
  EXPECT_EQ(list_macs(signatures, 2), (std::vector<std::uint64_t>{40, 20}));
}

}  // namespace
}  // namespace fieldlock::client
