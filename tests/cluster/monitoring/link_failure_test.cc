#include "cluster/monitoring/monitoring_fixture.h"

namespace fieldlock {
namespace {

class LinkFailureTest : public MonitoringTest {
 protected:
  LinkFailureTest() : MonitoringTest({.is_relayed = true}) {}

  void wait_for_status(const std::vector<std::string>& arguments, std::string_view text) {
    require_condition(text, [&] { return cluster.run_cli(arguments).standard_output.contains(text); });
  }
};

TEST_F(LinkFailureTest, CallsSucceedAndStatusReportsTheLinkUntilItRecovers) {
  constexpr std::uint64_t files_per_server = 50;
  take_value(admin.call(Mkdir{"/spread", 0755, 64}));
  cluster.get_relay().block_direction({1, 0});
  for (std::uint32_t server = 0; server < server_count; ++server) {
    Client client = cluster.open_session(server);
    call_concurrently(client, files_per_server,
                      [&](std::size_t index) { return Create{fmt::format("/spread/{}-{}", server, index)}; });
  }
  EXPECT_EQ(recount_directory("/spread"), files_per_server * server_count);
  wait_for_status({"cluster", "status"}, "The link between servers 0 and 1 has failed");
  wait_for_status({"cluster", "status", "--json"}, R"("failed_links":[[0,1]])");
  wait_for_metric(0, R"(fieldlock_failed_links{peer="1"})", 1);
  wait_for_metric(1, R"(fieldlock_failed_links{peer="0"})", 1);

  cluster.get_relay().unblock_direction({1, 0});
  wait_for_status({"cluster", "status", "--json"}, R"("failed_links":[])");
  wait_for_metric(0, "fieldlock_failed_links", 0);
}

}  // namespace
}  // namespace fieldlock
