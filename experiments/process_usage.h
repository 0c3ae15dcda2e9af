#pragma once

#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

namespace fieldlock {

inline double read_clock_us(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return (static_cast<double>(time.tv_sec) * 1e6) + (static_cast<double>(time.tv_nsec) / 1e3);
}

/// Returns the bytes that this process has passed to write calls.
inline double read_written_byte_count() {
  std::ifstream file{"/proc/self/io"};
  std::string name;
  double value = 0;
  while (file >> name >> value && name != "wchar:") {
  }
  return value;
}

}  // namespace fieldlock
