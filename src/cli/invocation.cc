#include "cli/invocation.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "cli/terminal_text.h"
#include "client/runtime/cluster_runtime.h"
#include "common/json/call_json.h"

namespace fieldlock::cli {
namespace {

std::vector<std::uint32_t> get_process_supplementary_gids() {
  std::vector<gid_t> gids(std::max(::getgroups(0, nullptr), 0));
  gids.resize(std::max(::getgroups(static_cast<int>(gids.size()), gids.data()), 0));
  return gids;
}

}  // namespace

void throw_command_error(const Error& error) {
  throw CommandError{error.message.empty() ? describe_error(error) : error.message};
}

void throw_command_error(const std::string& message) { throw CommandError{message}; }

std::string Invocation::get_config_path() const {
  const char* environment_path = std::getenv("FIELDLOCK_CONFIG");
  std::string path = config_path.empty() && environment_path != nullptr ? environment_path : config_path;
  if (path.empty())
    throw CommandError{"no cluster is selected: pass --config DIR/client.toml or set FIELDLOCK_CONFIG"};
  return path;
}

Cluster Invocation::open_cluster(const ClusterOptions& options) const {
  return get_value_or_throw(Cluster::open(get_config_path(), options));
}

Client Invocation::open_session() const { return get_value_or_throw(open_cluster().open_session()); }

std::optional<Invocation> Invocation::try_act_as_root() const {
  if (Cluster::Runtime::get_shared(open_cluster())->get_principal().role != Role::admin) return std::nullopt;
  Invocation invocation = *this;
  invocation.uid = invocation.gid = 0;
  return invocation;
}

CallOptions Invocation::get_call_options() const {
  CallOptions options{.credentials = {.uid = uid.value_or(::geteuid()), .gid = gid.value_or(::getegid())}};
  if (supplementary_gids) {
    options.credentials.supplementary_gids = *supplementary_gids;
  } else if (!uid && !gid) {
    options.credentials.supplementary_gids = get_process_supplementary_gids();
  }
  if (timeout_ms) options.timeout = std::chrono::milliseconds{*timeout_ms};
  return options;
}

int Invocation::print_result(const AnyRequest& request, const Result<AnyReply>& result) const {
  std::string output;
  if (is_json) {
    append_batch_reply(output, {}, is_read_request(request), result);
  } else if (result) {
    output = format_reply(*result);
  }
  fmt::print("{}", output);
  if (result) return EXIT_SUCCESS;
  const std::string path = std::visit([](const auto& typed) { return typed.location.path; }, request);
  print_call_error(get_operation_name(request), path, result.error(), get_call_options().credentials);
  return EXIT_FAILURE;
}

}  // namespace fieldlock::cli
