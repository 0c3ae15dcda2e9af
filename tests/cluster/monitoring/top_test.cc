#include "cluster/monitoring/monitoring_fixture.h"

namespace fieldlock {
namespace {

using TopTest = MonitoringTest;

TEST_F(TopTest, AttributesCallsToTheirOperationUserClientAndDirectory) {
  const std::string directory = "/jobs/out\x1B[2J";
  take_value(admin.call(Mkdir{"/jobs"}));
  take_value(admin.call(Mkdir{"/before", 0777}));
  const InodeId file = take_value(admin.call(Create{"/before/file", 0666})).inode;
  take_value(admin.call(Rename{"/before", directory}));
  const CallOptions options{.credentials = {.uid = 1234, .gid = 1234}};
  const std::jthread load{[&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      EXPECT_EQ(get_result_status(admin.call(SetSize{file, 1}, options)), Status::ok);
      EXPECT_EQ(get_result_status(admin.call(Create{directory + "/file"}, options)), Status::exists);
    }
  }};

  json sample;
  require_condition("a sample has both operations", [&] {
    sample = run_json({"top", "--interval-ms", "300"});
    return !find_object(sample.at("operations"), "operation", "set_size").is_null() &&
           !find_object(sample.at("operations"), "operation", "create").is_null();
  });
  const json creates = find_object(sample.at("operations"), "operation", "create");
  const json writes = find_object(sample.at("operations"), "operation", "set_size");
  EXPECT_EQ(creates.at("error_count"), creates.at("call_count"));
  EXPECT_EQ(writes.at("error_count"), 0);
  EXPECT_GT(writes.at("mean_latency_us"), 0);
  EXPECT_EQ(find_object(sample.at("users"), "uid", 1234).at("call_count"), sample.at("call_count"));
  EXPECT_EQ(find_object(sample.at("clients"), "pid", getpid()).at("call_count"), sample.at("call_count"));
  EXPECT_GE(find_object(sample.at("directories"), "directory", directory).at("call_count"),
            creates.at("call_count").get<int>() + writes.at("call_count").get<int>());

  std::string text;
  require_condition("the text has the directory", [&] {
    text = run_text({"top", "--by", "directory", "--interval-ms", "300"});
    return text.contains("/jobs/out\\x1");
  });
  EXPECT_THAT(text, Not(HasSubstr("\x1B")));
  EXPECT_THAT(text, Not(HasSubstr("By user")));
}

TEST_F(TopTest, AttributesCallsToTheirJobBeyondTheJobNumbersOfAConnection) {
  constexpr int job_count = 100;
  take_value(admin.call(Mkdir{"/present"}));
  // Only the calls of the odd jobs fail.
  const std::jthread load{[&](const std::stop_token& stop) {
    for (int index = 0; !stop.stop_requested(); index = (index + 1) % job_count) {
      const CallOptions options{
          .job = std::make_shared<std::string>(std::string(200, '/') + std::to_string(index))};
      std::ignore = index % 2 == 0 ? admin.call(Chmod{"/present", 0755}, options).has_value()
                                   : admin.call(Mkdir{"/present"}, options).has_value();
    }
  }};
  json jobs;
  require_condition("a sample has several jobs", [&] {
    jobs = run_json({"top", "--by", "job", "--limit", "100", "--interval-ms", "500"}).at("jobs");
    return jobs.size() >= 2;
  });
  for (const json& job : jobs) {
    const auto name = job.at("job").get<std::string>();
    EXPECT_EQ(name.size(), 128);
    EXPECT_EQ(job.at("error_count") != 0, std::stoi(name.substr(name.rfind('/') + 1)) % 2 == 1) << name;
  }
}

TEST_F(TopTest, RejectsBadOptions) {
  EXPECT_THAT(cluster.run_cli({"top", "--by", "host"}).standard_error, HasSubstr("\"host\" is not one of"));
  EXPECT_THAT(cluster.run_cli({"top", "--interval-ms", "0"}).standard_error,
              HasSubstr("must be 1 to 60000 ms"));
}

}  // namespace
}  // namespace fieldlock
