#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/net/or_error.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

/// Ends the program with exit code 1 and this message on standard error.
class CommandError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void throw_command_error(const Error& error);
[[noreturn]] void throw_command_error(const std::string& message);

template <class Value, class ErrorType>
Value get_value_or_throw(std::expected<Value, ErrorType> result) {
  if (!result) throw_command_error(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

/// The options that subcommands share.
struct Invocation {
  std::string config_path;
  bool is_json = false;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::vector<std::uint32_t>> supplementary_gids;
  std::optional<std::uint32_t> timeout_ms;
  std::optional<std::uint32_t> max_entries_per_second;

  [[nodiscard]] std::string get_config_path() const;
  [[nodiscard]] Cluster open_cluster(const ClusterOptions& options = {}) const;
  [[nodiscard]] Client open_session() const;
  /// Returns this invocation with root's credentials, or nothing unless its certificate is an admin's.
  [[nodiscard]] std::optional<Invocation> try_act_as_root() const;
  /// Credentials that no option sets are those of this process.
  [[nodiscard]] CallOptions get_call_options() const;

  /// Prints the result of `request`, an error on standard error too. Returns the exit code.
  [[nodiscard]] int print_result(const AnyRequest& request, const Result<AnyReply>& result) const;
};

}  // namespace fieldlock::cli
