#pragma once

#include <cerrno>
#include <system_error>
#include <type_traits>

#include "fieldlock/client.h"

namespace fieldlock::mount {

/// Ends a FUSE request with `error_number`.
[[noreturn]] inline void throw_errno(int error_number) {
  throw std::system_error{error_number, std::generic_category()};
}

inline bool is_timeout(int error_number) { return error_number == EAGAIN || error_number == ETIMEDOUT; }

/// Returns the result of a system call, or throws its errno.
inline auto check_call(auto return_value) {
  if (return_value < 0) throw_errno(errno);
  return return_value;
}

/// A mutation that its lock fence has refused gives EIO, like a write under a lost lock.
template <class Value>
Value check_result(Result<Value> result) {
  if (!result)
    throw_errno(result.error().status == Status::no_locks ? EIO : get_errno(result.error().status));
  return std::move(*result);
}

template <class Value>
[[nodiscard]] Status get_status(const Result<Value>& result) {
  return result ? Status::ok : result.error().status;
}

template <class Value>
bool has_status(const Result<Value>& result, Status status) {
  return !result && result.error().status == status;
}

/// Runs `action` where a change has applied or may still apply. EAGAIN promises that nothing happened, so it
/// becomes ETIMEDOUT.
template <class Action>
void run_after_change(Action action) {
  try {
    action();
  } catch (const std::system_error& error) {
    throw_errno(error.code().value() == EAGAIN ? ETIMEDOUT : error.code().value());
  }
}

}  // namespace fieldlock::mount
