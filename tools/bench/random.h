#pragma once

#include <boost/random/taus88.hpp>
#include <cstdint>

namespace fieldlock::bench {

/// A generator with 12 bytes of state, because each of up to 40,000 workers has one.
class Random {
 public:
  /// Different values of `stream` give independent sequences.
  Random(std::uint64_t seed, std::uint64_t stream);

  /// Returns a value in [0, 1).
  double draw_fraction();
  /// Returns a value in [0, count).
  std::uint64_t draw_index(std::uint64_t count);
  /// Returns a rank in [0, count), with a probability proportional to (rank + 1)^-exponent.
  std::uint64_t draw_zipf(std::uint64_t count, double exponent);

 private:
  boost::random::taus88 engine_;
};

}  // namespace fieldlock::bench
