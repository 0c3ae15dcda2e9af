#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "cluster/support/take_value.h"
#include "cluster/support/test_cluster.h"
#include "common/config/client_config.h"
#include "common/net/certificate_authority.h"

namespace fieldlock {
namespace {

/// The timeout exceeds that of the test, so a call returns only if it fails early.
class AuthenticationTest : public testing::Test {
 protected:
  Client open_session() {
    const std::filesystem::path path = cluster_.get_temporary_directory() / "changed.toml";
    take_value(write_client_config(path, config_));
    return take_value(take_value(Cluster::open(path)).open_session());
  }

  void expect_rejection(Client& client, const AnyRequest& request) const {
    const Result<AnyReply> result = client.execute(request, options_);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().status, Status::access_denied);
    EXPECT_THAT(result.error().message, testing::HasSubstr("TLS authentication failed with every server"));
  }

  TestCluster cluster_;
  ClientConfig config_ = take_value(read_client_config(cluster_.get_client_config_path()));
  CallOptions options_{.timeout = 24h};
};

TEST_F(AuthenticationTest, CredentialsOfAnotherClusterFailEveryCallEarly) {
  config_.credentials = CertificateAuthority{"other"}.issue_admin_credentials();
  Client client = open_session();
  expect_rejection(client, Stat{"/"});
  expect_rejection(client, Create{"/file"});
}

TEST_F(AuthenticationTest, CallbackCanRepeatRejectedCall) {
  config_.credentials = CertificateAuthority{"other"}.issue_admin_credentials();
  std::promise<Status> second_status;
  Client client = open_session();
  client.call_async(Stat{"/"}, options_, [&](const Result<StatReply>& /*result*/) {
    client.call_async(Stat{"/"}, options_, [&](const Result<StatReply>& result) {
      second_status.set_value(result.error().status);
    });
  });
  EXPECT_EQ(second_status.get_future().get(), Status::access_denied);
}

TEST_F(AuthenticationTest, OneAcceptingServerSuffices) {
  // Servers 0 and 1 then present certificates with unexpected names.
  std::swap(config_.servers[0], config_.servers[1]);
  for (int index = 0; index < 5; ++index) EXPECT_TRUE(open_session().call(Stat{"/"}, options_));
}

}  // namespace
}  // namespace fieldlock
