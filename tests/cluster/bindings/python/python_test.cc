#include <gtest/gtest.h>

#include "cluster/support/test_cluster.h"

namespace fieldlock {
namespace {

CommandResult run_python(const TestCluster& cluster, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {PYTHON_EXECUTABLE, "-B"});
  const std::string config_path = cluster.get_client_config_path();
  return ChildProcess{arguments, {"PYTHONPATH=" PACKAGE_PATH, "FIELDLOCK_CONFIG=" + config_path}}
      .wait_for_exit(500s);
}

TEST(PythonTest, PackagePassesItsTests) {
  const std::string test_directory = SOURCE_DIRECTORY "/bindings/python/tests";
  const TestCluster cluster;
  const CommandResult result =
      run_python(cluster, {"-m", "pytest", "-p", "no:cacheprovider", test_directory});
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
}

TEST(PythonTest, PackagePassesItsTestsOfContents) {
  const std::string test_directory = SOURCE_DIRECTORY "/bindings/python/store_tests";
  const TestCluster cluster{{.store = TestStore::directory}};
  const CommandResult result =
      run_python(cluster, {"-m", "pytest", "-p", "no:cacheprovider", test_directory});
  EXPECT_EQ(result.exit_code, 0) << result.standard_output << result.standard_error;
}

TEST(PythonTest, ExamplePublishesFile) {
  const TestCluster cluster;
  const CommandResult result = run_python(
      cluster, {SOURCE_DIRECTORY "/examples/publish_file.py", cluster.get_client_config_path(), "a"});
  EXPECT_EQ(result.standard_output, "Published /example/a as file 1\n") << result.standard_error;
}

TEST(PythonTest, ExampleRunsUnderAComputeNodeCertificate) {
  const TestCluster cluster;
  Client admin = cluster.open_session();
  ASSERT_TRUE(admin.call(Mkdir{"/example", 0777}).has_value());
  cluster.replace_client_certificate({Role::compute_node, "node"});
  const CommandResult result = run_python(
      cluster, {SOURCE_DIRECTORY "/examples/publish_file.py", cluster.get_client_config_path(), "a"});
  EXPECT_EQ(result.exit_code, 0) << result.standard_error;
  EXPECT_EQ(admin.stat("/example/a").value().attributes.ownership.value().uid, anonymous_id);
}

}  // namespace
}  // namespace fieldlock
