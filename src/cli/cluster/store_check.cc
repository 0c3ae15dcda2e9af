#include "cli/cluster/store_check.h"

#include <sys/stat.h>

#include "common/config/files.h"
#include "common/net/random_seed.h"
#include "contents/store/backends/directory_backend.h"

namespace fieldlock {
namespace {

constexpr std::string_view probe_bytes = "0123456789";

OrError<> create_object_directory(const std::filesystem::path& store_directory) {
  if (auto created = create_directory_tree(store_directory); !created) return created;
  const std::filesystem::path path = get_object_directory(store_directory);
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) return make_file_failure("create", path);
  return sync_parent_directory(path);
}

/// `client` has no key.
OrError<> check_object(StoreBackend& server, StoreBackend& client, const std::string& name) {
  const PutRequest put{
      name, {share_bytes(std::string{probe_bytes})}, server.sign_put(name, probe_bytes.size())};
  if (const auto written = client.run_request(put); !written) return std::unexpected(written.error().message);
  const auto overwritten = client.run_request(put);
  if (overwritten) return make_failure("the content store overwrote {} despite If-None-Match", name);
  if (overwritten.error().kind != StoreErrorKind::already_exists)
    return std::unexpected(overwritten.error().message);
  const auto range = client.run_request(GetRequest{name, 2, 3, server.sign_get(name, 2, 3)});
  if (!range) return std::unexpected(range.error().message);
  if (range->bytes != probe_bytes.substr(2, 3))
    return make_failure("the content store returned wrong bytes for {}", name);
  const auto listing = server.run_request(ListRequest{.prefix = name});
  if (!listing) return std::unexpected(listing.error().message);
  if (listing->page.objects.empty()) return make_failure("the content store does not list {}", name);
  return {};
}

OrError<> check_store(const StoreConfig& config) {
  const auto backend = open_store_backend(config);
  const std::string name = fmt::format("objects/probe.{:016x}", read_random_seed());
  const OrError<> checked = check_object(*backend, *open_store_backend({config.location}), name);
  const auto deleted = backend->run_request(DeleteRequest{name});
  if (checked && !deleted) return std::unexpected(deleted.error().message);
  return checked;
}

/// Checks that each endpoint has the object that another one has written.
OrError<> check_endpoints(const StoreConfig& config) {
  const auto backend = open_store_backend(config);
  const std::string name = fmt::format("objects/probe.{:016x}", read_random_seed());
  if (const auto written = backend->run_request(PutRequest{name, {share_bytes(std::string{probe_bytes})}});
      !written)
    return std::unexpected(written.error().message);
  OrError<> result;
  for (const std::string& endpoint : config.location.endpoints) {
    StoreConfig single = config;
    single.location.endpoints = {endpoint};
    const auto read = open_store_backend(single)->run_request(GetRequest{name});
    if (!read && result)
      result =
          make_failure("each endpoint must be running, and belong to one service: {}", read.error().message);
  }
  const auto deleted = backend->run_request(DeleteRequest{name});
  if (result && !deleted) return std::unexpected(deleted.error().message);
  return result;
}

}  // namespace

OrError<> prepare_store(const StoreConfig& config) {
  if (config.location.is_directory()) {
    if (auto created = create_object_directory(config.location.directory); !created) return created;
  }
  if (config.location.endpoints.size() > 1) {
    if (auto checked = check_endpoints(config); !checked) return checked;
  }
  return check_store(config);
}

}  // namespace fieldlock
