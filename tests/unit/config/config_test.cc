#include <gmock/gmock.h>

#include <regex>

#include "common/config/client_config.h"
#include "common/config/files.h"
#include "common/config/server_config.h"
#include "common/net/certificate_authority.h"
#include "support/temporary_directory.h"

namespace fieldlock {
namespace {

using ::testing::HasSubstr;

class ConfigTest : public ::testing::Test {
 protected:
  /// Writes server_config with each match of `pattern` replaced, and reads it.
  OrError<ServerConfig> read_edited_config(const std::string& pattern, const std::string& replacement) const {
    EXPECT_TRUE(write_server_config(path, server_config));
    const std::string text = std::regex_replace(read_file(path).value(), std::regex{pattern}, replacement);
    EXPECT_TRUE(replace_file(path, text, private_file_mode));
    return read_server_config(path);
  }

  std::string get_error(const std::string& pattern, const std::string& replacement) const {
    const auto config = read_edited_config(pattern, replacement);
    return config ? "no error" : config.error();
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "config.toml";
  ServerConfig server_config{
      .server = ServerId{1},
      .data_directory = "my \"data\"",
      .client_listen_address = {"0.0.0.0", 2},
      .peer_listen_address = {"::", 3},
      .cluster_id = "abc",
      .cluster_map = {.server_count = 3, .shard_count = 12, .failure_tolerance = 1, .name_hash_seed = ~0ULL},
      .peer_addresses = {{"a", 1}, {"b", 3}, {"::1", 5}},
      .credentials = CertificateAuthority{"test"}.issue_server_credentials(ServerId{1})};
};

TEST_F(ConfigTest, ReadsWhatWasWrittenPrivately) {
  using std::filesystem::perms;
  ASSERT_TRUE(write_server_config(path, server_config));
  EXPECT_EQ(read_server_config(path), server_config);
  std::filesystem::permissions(path, perms::all);
  const ClientConfig client_config{server_config.peer_addresses, server_config.credentials};
  ASSERT_TRUE(write_client_config(path, client_config));
  EXPECT_EQ(read_client_config(path), client_config);
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(ConfigTest, AcceptsCrlfAndAByteOrderMark) {
  EXPECT_EQ(read_edited_config("\n", "\r\n"), server_config);
  EXPECT_EQ(read_edited_config("# Fieldlock", "\xEF\xBB\xBF# Fieldlock"), server_config);
}

TEST_F(ConfigTest, NamesAnUnknownKey) {
  EXPECT_THAT(get_error("server_id", "server"), HasSubstr(R"(config.toml:3: unknown key "server")"));
  EXPECT_THAT(get_error("lease_ms", "lease"), HasSubstr(R"(unknown key "cluster.lease")"));
  EXPECT_THAT(get_error(R"(\[tls\])", "[extra]\n[tls]"), HasSubstr(R"(unknown key "extra")"));
}

TEST_F(ConfigTest, NamesAMissingKey) {
  EXPECT_THAT(get_error("shard_count = 12", ""), HasSubstr(R"(missing key "cluster.shard_count")"));
  EXPECT_EQ(read_edited_config("cache_mib = 256", ""), server_config);
}

TEST_F(ConfigTest, NamesABadValue) {
  for (const char* value : {"0", "-1", "1500.0", "\"1500\"", "true", "99999999999"}) {
    EXPECT_THAT(get_error("= 1500", std::string{"= "} + value),
                HasSubstr("cluster.lease_ms must be an integer"));
  }
  EXPECT_THAT(get_error("server_id = 1", "server_id = 3"),
              HasSubstr("server_id must be an integer from 0 to 2"));
  EXPECT_THAT(get_error("\"b:3\"", "\"b\""), HasSubstr(R"(peer_addresses is invalid: "b")"));
  EXPECT_THAT(get_error("\"b:3\"", "3"), HasSubstr("peer_addresses must be an array"));
  EXPECT_THAT(get_error(R"(= \[[^=]*\n\])", "= []"), HasSubstr("peer_addresses must be an array"));
  EXPECT_THAT(get_error("f{16}", "0x1"), HasSubstr("name_hash_seed must have"));
  EXPECT_THAT(get_error("tolerance = 1", "tolerance = 2"), HasSubstr("failure_tolerance is 2"));
  EXPECT_THAT(get_error("shard_count = 12", "shard_count = 2"), HasSubstr("shard_count is 2"));
  EXPECT_THAT(get_error("shard_count = [0-9]+", "shard_count = 4097"), HasSubstr("from 1 to 4096"));
}

TEST_F(ConfigTest, ReadsLoopCountsAndCpuLists) {
  server_config.session_loop_count = 0;
  server_config.shard_loop_count = 4;
  server_config.loop_cpus = {1, 2, 3, 8};
  EXPECT_EQ(read_edited_config("1,2,3,8", "8, 1-3,2"), server_config);
  EXPECT_THAT(get_error("shard_loops = 4", "shard_loops = 32"),
              HasSubstr("shard_loops must be an integer from 0 to 31"));
  for (const char* value : {"", "3-1", "1,", "-1", "1-2-3", "a", "0-4294967295"})
    EXPECT_THAT(get_error("1,2,3,8", value), HasSubstr("loop_cpus must be a")) << value;
}

TEST_F(ConfigTest, ReportsAnUnreadableFile) {
  EXPECT_THAT(read_client_config(path).error(), HasSubstr("config.toml: No such file"));
  EXPECT_THAT(read_client_config(directory.get_path()).error(), HasSubstr("Is a directory"));
  EXPECT_THAT(get_error("server_id =", "server_id"), HasSubstr("config.toml:3: "));
}

TEST_F(ConfigTest, PublishingReplacesNoFile) {
  const std::filesystem::path source = path.string() + ".partial";
  ASSERT_TRUE(replace_file(source, "first", private_file_mode) && publish_file(source, path));
  EXPECT_FALSE(is_present(source));
  ASSERT_TRUE(replace_file(source, "second", private_file_mode));
  EXPECT_THAT(publish_file(source, path).error(), HasSubstr("File exists"));
  EXPECT_EQ(read_file(path), "first");
  EXPECT_EQ(read_file(source), "second");
}

TEST_F(ConfigTest, NamesAFileOfTheOtherKind) {
  ASSERT_TRUE(write_server_config(path, server_config));
  EXPECT_THAT(read_client_config(path).error(), HasSubstr("expected a client.toml"));
  ASSERT_TRUE(write_client_config(path, {server_config.peer_addresses, server_config.credentials}));
  EXPECT_THAT(read_server_config(path).error(), HasSubstr("expected a server.toml"));
}

}  // namespace
}  // namespace fieldlock
