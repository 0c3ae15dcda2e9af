// Compares the client library with the kernel.

#include <gtest/gtest.h>

#include "cluster/differential/comparison.h"
#include "cluster/support/test_cluster.h"

namespace fieldlock::differential {
namespace {

/// Follows a listing's cursor to the end.
Result<AnyReply> execute_fully(Client& client, const AnyRequest& request, const CallOptions& options) {
  if (!std::holds_alternative<List>(request)) return client.execute(request, options);
  ListReply listing;
  for (List page_request = std::get<List>(request);;) {
    const Result<ListReply> page = client.call(page_request, options);
    if (!page) return std::unexpected(page.error());
    listing.entries.insert(listing.entries.end(), page->entries.begin(), page->entries.end());
    if (!page->cursor) return listing;
    page_request.cursor = *page->cursor;
  }
}

class LibrarySubject : public Subject {
 public:
  explicit LibrarySubject(const TestCluster& cluster) {
    for (std::uint32_t server = 0; server < server_count; ++server)
      clients_.push_back(cluster.open_session(server));
  }

  /// Consecutive calls use different servers, so a stale cache shows as a difference.
  Result<AnyReply> execute(const AnyRequest& request, const Credentials& credentials) override {
    return execute_fully(clients_[call_count_++ % clients_.size()], request, {.credentials = credentials});
  }

 private:
  std::vector<Client> clients_;
  std::size_t call_count_ = 0;
};

class Differential : public testing::TestWithParam<int> {};

TEST_P(Differential, AgreesWithTheKernel) {
  const TestCluster cluster{{.server_count = server_count}};
  LibrarySubject subject{cluster};
  compare_with_kernel(subject, cluster.get_temporary_directory() / "kernel", GetParam());
}

TEST_P(Differential, AgreesWithTheKernelOnAcls) {
  const TestCluster cluster{{.server_count = server_count}};
  LibrarySubject subject{cluster};
  compare_with_kernel(subject, cluster.get_temporary_directory() / "kernel", GetParam(), CallMix::with_acls);
}

/// Older kernels report ENOTDIR here, so the comparison alone would not detect that error on them.
TEST(RenameErrors, AncestryPrecedesTheTrailingSlash) {
  const TestCluster cluster{{.server_count = 1}};
  Client client = cluster.open_session(0);
  ASSERT_TRUE(client.call(Mkdir{"/d"}));
  ASSERT_TRUE(client.call(Create{"/d/f"}));
  for (const Rename& rename : {Rename{"/d/f/", "/d"}, Rename{"/d/f", "/d/"}}) {
    const auto result = client.call(rename);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().status, Status::not_empty);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Differential, testing::Range(0, 4));

}  // namespace
}  // namespace fieldlock::differential
