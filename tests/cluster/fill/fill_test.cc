#include <gmock/gmock.h>

#include <set>

#include "cluster/support/test_cluster.h"
#include "fill/creation.h"
#include "fill/verification.h"

namespace fieldlock::fill {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class FillTest : public ::testing::Test {
 protected:
  [[nodiscard]] CommandResult run_fill(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {"--config", cluster_.get_client_config_path(), "--files-per-directory", "20"});
    return run_executable("fieldlock-fill", std::move(arguments));
  }

  TestCluster cluster_;
  Cluster client_cluster_ = Cluster::open(cluster_.get_client_config_path()).value();
};

TEST(FileSetTest, NamesAreDistinctAndHave40To70Bytes) {
  std::set<std::string> names;
  for (const std::uint64_t directory_index : {0, 1, 2, 3, 2'999'998}) {
    for (std::uint64_t file_index = 0; file_index < 1000; ++file_index) {
      const std::string name = make_file_name(directory_index, file_index);
      EXPECT_TRUE(name.size() >= 40 && name.size() <= 70) << name;
      EXPECT_TRUE(names.insert(name).second) << name;
    }
  }
}

TEST_F(FillTest, ProcessesExtendOneTree) {
  ASSERT_EQ(run_fill({"--directories", "3", "create", "--writers", "2"}).exit_code, 0);
  for (const char* index : {"0", "1"}) {
    const CommandResult result =
        run_fill({"--directories", "10", "create", "--existing-directories", "3", "--writers", "2",
                  "--process-count", "2", "--process-index", index});
    ASSERT_EQ(result.exit_code, 0) << result.standard_error;
  }
  const CommandResult result = run_fill({"--directories", "10", "verify", "--duration", "0"});
  EXPECT_EQ(result.exit_code, 0) << result.standard_error;
  EXPECT_THAT(result.standard_output, HasSubstr("totals: 200 files"));
}

TEST_F(FillTest, RefusesAnExistingDirectory) {
  ASSERT_EQ(run_fill({"--directories", "1", "create", "--writers", "1"}).exit_code, 0);
  const CommandResult result = run_fill({"--directories", "1", "create", "--writers", "1"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("sequencing_run_00000000 failed with EEXIST"));
}

TEST_F(FillTest, DetectsAWrongModeAndAMissingFile) {
  const FileSet files{.directory_count = 1, .files_per_directory = 1};
  ASSERT_EQ(create_files(client_cluster_, files, {.writer_count = 1}).get_count(), 1);
  const auto verify_one_sample = [&] { verify_samples(client_cluster_, files, {.duration = 0s}); };
  verify_one_sample();

  const std::string path = files.make_directory_path(0) + "/" + make_file_name(0, 0);
  Client session = cluster_.open_session(0);
  ASSERT_TRUE(session.call(Chmod{path, 0600}));
  EXPECT_THAT(verify_one_sample, ThrowsMessage<std::exception>(HasSubstr("is not a file with mode")));
  ASSERT_TRUE(session.call(Unlink{path}));
  EXPECT_THAT(verify_one_sample, ThrowsMessage<std::exception>(HasSubstr("ENOENT")));
  EXPECT_THAT([&] { verify_totals(client_cluster_, {.directory_count = 1}, 0s); },
              ThrowsMessage<std::exception>(HasSubstr("expected 1000, 2 and 0")));
}

}  // namespace
}  // namespace fieldlock::fill
