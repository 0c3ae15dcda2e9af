#pragma once

// Text for people. Every name, value and path that a user chose goes through escape_for_terminal.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/json/terminal_escape.h"
#include "fieldlock/client.h"

namespace fieldlock::cli {

/// Returns, for example, "ENOENT (No such file or directory)".
[[nodiscard]] std::string describe_error(const Error& error);

/// Prints "fieldlock: OPERATION PATH: ERROR" on standard error.
void print_call_error(std::string_view operation_name, std::string_view path, const Error& error,
                      const Credentials& credentials);

/// Returns, for example, "drwxr-sr-x".
[[nodiscard]] std::string format_permissions(FileType type, std::uint32_t mode);

/// Returns the UTC time in RFC 3339 form, to the second.
[[nodiscard]] std::string format_time(std::int64_t time_ns);

/// Returns the columns of `ls -l` that precede the name. `attributes` must have all groups but xattr.
[[nodiscard]] std::string format_long_columns(const Attributes& attributes);

/// Returns the lines that a subcommand prints for `reply`.
[[nodiscard]] std::string format_reply(const AnyReply& reply);

}  // namespace fieldlock::cli
