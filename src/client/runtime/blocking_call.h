#pragma once

#include <future>
#include <utility>

#include "client/errors.h"
#include "client/runtime/io_thread.h"

namespace fieldlock::client {

/// Passes a Callback<Value> to `start`, and blocks until that callback has run.
template <class Value, class Start>
[[nodiscard]] Result<Value> wait_for_result(Start start) {
  if (IoThread::get_current() != nullptr) {
    return make_local_error(Status::invalid_argument, "a callback must not make a blocking call");
  }
  std::promise<Result<Value>> promise;
  std::future<Result<Value>> future = promise.get_future();
  start(
      [promise = std::move(promise)](Result<Value> result) mutable { promise.set_value(std::move(result)); });
  return future.get();
}

}  // namespace fieldlock::client
