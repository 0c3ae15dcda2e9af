#include <utility>

#include "bench/service.h"
#include "fieldlock/file_contents.h"

namespace fieldlock::bench {
namespace {

class ClusterSession final : public Session {
 public:
  explicit ClusterSession(Client client) : client_(std::move(client)) {}

  void execute_async(AnyRequest request, const CallOptions& options, Callback<AnyReply> callback) override {
    client_.execute_async(std::move(request), options, std::move(callback));
  }
  Result<AnyReply> execute(AnyRequest request, const CallOptions& options) override {
    return client_.execute(std::move(request), options);
  }
  Result<std::string> read_file(const std::string& path) override { return contents_.read(path); }

 private:
  Client client_;
  FileContents contents_{client_};
};

class ClusterService final : public Service {
 public:
  explicit ClusterService(Cluster cluster) : cluster_(std::move(cluster)) {}

  std::unique_ptr<Session> open_session(const SessionOptions& options) override {
    return std::make_unique<ClusterSession>(
        get_or_throw(cluster_.open_session(options), "opening a session"));
  }
  Result<ClusterStatus> get_status() override { return cluster_.get_status(); }

 private:
  Cluster cluster_;
};

}  // namespace

std::uint64_t get_counter(const ServerReport& server, std::string_view name) {
  const auto counter =
      std::ranges::find(server.counters, name, &std::pair<std::string, std::uint64_t>::first);
  return counter == server.counters.end() ? 0 : counter->second;
}

std::unique_ptr<Service> make_cluster_service(Cluster cluster) {
  return std::make_unique<ClusterService>(std::move(cluster));
}

}  // namespace fieldlock::bench
