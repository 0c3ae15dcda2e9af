// Collection, backups and restores of real clusters with a content store.

#include "cluster/maintenance/store_fixture.h"

namespace fieldlock {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

INSTANTIATE_TEST_SUITE_P(Store, StoreMaintenance, testing::Values(TestStore::directory, TestStore::s3),
                         [](const auto& kind) { return kind.param == TestStore::s3 ? "S3" : "Directory"; });

TEST_P(StoreMaintenance, ARestoreHasTheBackupsBytesAndTheStoreEndsEmpty) {
  const std::string id = run_report(*source, {"backup", backup_path}).at("id");
  put_file(*source, "/block", std::string(200'000, 'n'));
  run_report(*source, {"rm", "--uid", "0", "/pack"});

  std::optional<TestCluster> clone;
  start_cluster(clone);
  const json source_epoch = run_report(*clone, {"restore", backup_path}).at("source_epoch");
  expect_files(*clone);
  EXPECT_EQ(run_report(*clone, {"scrub", "--objects"}).at("verified_object_count"), 2);
  put_file(*clone, "/block", "short");
  EXPECT_THAT(clone->run_cli({"store", "adopt", source_epoch}).standard_error,
              HasSubstr("repeat the command with --destroy-other-cluster"));
  EXPECT_THAT(clone->run_cli({"store", "adopt", source_epoch, "--destroy-other-cluster"}).standard_error,
              HasSubstr("is running"));
  EXPECT_TRUE(source->run_cli({"cat", "--uid", "0", "/block"}).standard_output == std::string(200'000, 'n'));
  const std::string dependent =
      "cluster." + run_report(*clone, {"store", "status"}).at("epoch").get<std::string>();
  clone.reset();

  run_report(*source, {"rm", "--uid", "0", "/block"});
  wait_for_object_count(*source, 2);
  const json backups = run_report(*source, {"backups", "list"}).at("backups");
  ASSERT_THAT(backups, SizeIs(1));
  EXPECT_EQ(backups[0].at("state"), "complete");
  EXPECT_THAT(backups[0].at("dependents"), ElementsAre(dependent));
  EXPECT_THAT(source->run_cli({"backups", "release", id}).standard_error, HasSubstr(dependent));
  run_report(*source, {"backups", "forget", id, dependent});
  run_report(*source, {"backups", "release", id});
  wait_for_object_count(*source, 0);
}

TEST_P(StoreMaintenance, ACopyOfTheServersDirectoriesIsRecognized) {
  run_report(*source, {"store", "sweep"});
  source->kill_server(0);
  const std::filesystem::path data_path = source->get_server_directory(0) / "data";
  const std::filesystem::path original_path = source->get_server_directory(0) / "original";
  std::filesystem::rename(data_path, original_path);
  std::filesystem::copy(original_path, data_path, std::filesystem::copy_options::recursive);
  source->start_all_servers();
  require_condition("the status has a warning", [&] {
    return source->run_cli({"cluster", "status"}).standard_output.contains("were copied or moved");
  });
  EXPECT_EQ(run_report(*source, {"store", "status"}).at("ownership"), "moved");
  expect_files(*source);

  source->kill_server(0);
  std::filesystem::remove_all(data_path);
  std::filesystem::rename(original_path, data_path);
  source->start_all_servers();
  run_report(*source, {"rm", "--uid", "0", "/block", "/pack"});
  wait_for_object_count(*source, 0);
}

TEST_P(StoreMaintenance, ARotationReleasesAndRemovesOnlyItsOwnOldBackups) {
  const std::filesystem::path directory = store_sandbox.get_temporary_directory();
  const auto rotate = [&] { return run_report(*source, {"backups", "rotate", "--keep", "2", directory}); };
  const std::string manual_id = run_report(*source, {"backup", backup_path}).at("id");
  const std::string killed_path = directory / "fieldlock-20200101T000000.000Z.backup.0123abcd.partial";
  run_report(*source, {"backup", killed_path});
  std::filesystem::resize_file(killed_path, std::filesystem::file_size(killed_path) - 1);

  const json first = rotate();
  EXPECT_THAT(first.at("removed_paths"), ElementsAre(killed_path));
  const json second = rotate();
  EXPECT_THAT(second.at("removed_paths"), SizeIs(0));
  const json third = rotate();
  EXPECT_THAT(third.at("removed_paths"), ElementsAre(first.at("path")));
  EXPECT_FALSE(std::filesystem::exists(first.at("path").get<std::string>()));
  const json listing = run_report(*source, {"backups", "list"});
  std::vector<json> ids;
  for (const json& backup : listing.at("backups")) ids.push_back(backup.at("id"));
  EXPECT_THAT(ids, ElementsAre(manual_id, second.at("id"), third.at("id")));

  source->kill_server(0);
  EXPECT_EQ(source->run_cli({"backups", "rotate", "--keep", "1", "--timeout-ms", "100", directory}).exit_code,
            1);
  EXPECT_TRUE(std::filesystem::exists(second.at("path").get<std::string>()));
}

}  // namespace
}  // namespace fieldlock
