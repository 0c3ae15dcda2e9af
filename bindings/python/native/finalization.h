#pragma once

// Once the interpreter finalizes, it ends a daemon thread that needs the GIL with pthread_exit. That unwinds
// the stack, which aborts in a destructor, and elsewhere releases Python objects without the GIL.

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

namespace fieldlock::python {

/// Calls a `function` of the interpreter that may acquire the GIL. Where the interpreter would end the
/// thread, it blocks until the process ends instead.
template <class Function, class... Arguments>
auto call_interpreter(Function function, Arguments... arguments) {
  try {
    return function(arguments...);
  } catch (const abi::__forced_unwind&) {
    while (true) pause();
  }
}

/// Releases the GIL while it exists.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() { call_interpreter(PyEval_RestoreThread, thread_state_); }

 private:
  PyThreadState* thread_state_ = PyEval_SaveThread();
};

/// Keeps allocations from running the garbage collector, whose finalizers may release the GIL.
class CollectorPause {
 public:
  CollectorPause() = default;
  CollectorPause(const CollectorPause&) = delete;
  CollectorPause& operator=(const CollectorPause&) = delete;
  ~CollectorPause() {
    if (was_enabled_) PyGC_Enable();
  }

 private:
  bool was_enabled_ = PyGC_Disable() != 0;
};

}  // namespace fieldlock::python
