#pragma once

// The JSON forms of calls: the lines of `fieldlock batch` and of history files. docs/reference/commands.md
// lists the keys. Every append function writes exactly one line, with its newline, and is thread-safe.

#include <cstdint>
#include <expected>
#include <optional>
#include <string>
#include <string_view>

#include "fieldlock/client.h"

namespace fieldlock {

/// Returns the `op` name of `request`, such as "set_xattr".
[[nodiscard]] std::string_view get_operation_name(const AnyRequest& request);

/// Returns whether `request` changes nothing. Only the replies to such requests have the key `cached`.
[[nodiscard]] bool is_read_request(const AnyRequest& request);

/// Returns whether the client cache gave `result`.
[[nodiscard]] bool is_cached_result(const Result<AnyReply>& result);

struct BatchRequest {
  std::string id;  ///< JSON text, which the reply repeats. Empty: none.
  std::uint64_t session = 0;
  std::optional<std::uint32_t> session_server;
  CallOptions options;
  std::optional<AnyRequest> request;  ///< Absent for the op `resend`.
};

/// Why a line is not a request.
struct BadRequest {
  std::string id;  ///< As in BatchRequest, if the line has one.
  std::string message;
};

[[nodiscard]] std::expected<BatchRequest, BadRequest> parse_batch_request(std::string_view line);
void append_batch_request(std::string& output, const BatchRequest& request);

/// `is_read` is is_read_request of the request that `result` answers.
void append_batch_reply(std::string& output, std::string_view id, bool is_read,
                        const Result<AnyReply>& result);
void append_bad_request(std::string& output, const BadRequest& error);

/// Parses the reply to `request`. Fields that batch replies lack (a link's parent, each group's ctime) are
/// zero.
[[nodiscard]] std::expected<Result<AnyReply>, std::string> parse_batch_reply(std::string_view line,
                                                                             const AnyRequest& request);

/// One completed call. Its line holds every field except Error::pending.
struct HistoryRecord {
  std::uint64_t session = 0;
  Credentials credentials;
  AnyRequest request;
  Result<AnyReply> result;
  std::int64_t start_ns = 0;    ///< Monotonic time before the call.
  std::int64_t end_ns = 0;      ///< Monotonic time after it.
  std::uint64_t resend_id = 0;  ///< If not zero, shared by a call and its resends in this session.
};

void append_history_record(std::string& output, const HistoryRecord& record);

/// The error is a message that names the offending key.
[[nodiscard]] std::expected<HistoryRecord, std::string> parse_history_record(std::string_view line);

/// Returns `line` without a byte order mark and surrounding white space. Readers skip an empty result.
[[nodiscard]] std::string_view trim_line(std::string_view line);

}  // namespace fieldlock
