#include "cluster/support/s3_server.h"

#include <csignal>
#include <cstdlib>
#include <stdexcept>

#include "cluster/support/controlled_cluster.h"
#include "cluster/support/take_value.h"
#include "common/config/files.h"
#include "common/config/store_config.h"
#include "common/net/random_seed.h"
#include "contents/store/backends/store_backend.h"

namespace fieldlock {
namespace {

std::string get_server_path() {
  const char* path = std::getenv("FIELDLOCK_MINIO");  // NOLINT(concurrency-mt-unsafe)
  return path == nullptr ? "" : path;
}

void create_certificate(const std::filesystem::path& directory) {
  const CommandResult result = ChildProcess{{"/usr/bin/openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                                             "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=test store",
                                             "-addext", "subjectAltName=IP:127.0.0.1", "-keyout",
                                             directory / "private.key", "-out", directory / "public.crt"}}
                                   .wait_for_exit();
  if (result.exit_code != 0) throw std::runtime_error("openssl failed: " + result.standard_error);
}

}  // namespace

bool S3Server::is_available() { return !get_server_path().empty(); }

S3Server::S3Server(std::uint16_t port, bool uses_tls)
    : config_{
          take_value(parse_store_location(
              fmt::format("{}://127.0.0.1:{}/contents/test", uses_tls ? "https" : "http", port))),
          {fmt::format("id{:016x}", read_random_seed()), fmt::format("secret{:016x}", read_random_seed())}} {
  // MinIO takes each directory of its drive for a bucket.
  std::filesystem::create_directories(directory_.get_path() / "drive" / config_.location.bucket);
  if (uses_tls) {
    create_certificate(directory_.get_path());
    config_.location.authority_certificates = take_value(read_file(directory_.get_path() / "public.crt"));
  }
  start();
}

std::vector<std::string> S3Server::list_environment() const {
  return {"AWS_ACCESS_KEY_ID=" + config_.key.id, "AWS_SECRET_ACCESS_KEY=" + config_.key.secret,
          "AWS_CA_BUNDLE=" + (directory_.get_path() / "public.crt").string()};
}

void S3Server::pause() const { process_.value().send_signal(SIGSTOP); }

void S3Server::resume() const { process_.value().send_signal(SIGCONT); }

void S3Server::kill() { process_.reset(); }

void S3Server::start() {
  const std::filesystem::path log_path = directory_.get_path() / "minio.log";
  // Nothing reads the pipes of the process, so its log goes to a file.
  process_.emplace(
      std::vector<std::string>{"/bin/sh", "-c", R"(exec "$@" >>"$0" 2>&1)", log_path, get_server_path(),
                               "server", "--address", config_.location.endpoints.front(), "--certs-dir",
                               directory_.get_path(), directory_.get_path() / "drive"},
      std::vector<std::string>{"MINIO_ROOT_USER=" + config_.key.id,
                               "MINIO_ROOT_PASSWORD=" + config_.key.secret, "MINIO_UPDATE=off",
                               "MINIO_BROWSER=off", "MINIO_CI_CD=on", "GOMAXPROCS=4"});
  std::string error;
  const auto is_serving = [&] {
    const auto backend = open_store_backend(config_);
    auto result = backend->run_request(PutRequest{.name = "ready", .mode = PutMode::replace});
    if (result) result = backend->run_request(DeleteRequest{"ready"});
    error = result ? "" : result.error().message;
    if (!result) return false;
    // Until it has loaded its users, it accepts only the root key, and answers others with 503.
    result = open_store_backend({config_.location, {"unknown", "unknown"}})->run_request(ListRequest{});
    return !result && result.error().kind == StoreErrorKind::denied;
  };
  if (!wait_until(is_serving, 120s))
    throw std::runtime_error(
        fmt::format("MinIO does not serve: {}\n{}", error, read_file(log_path).value_or("")));
}

}  // namespace fieldlock
