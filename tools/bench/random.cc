#include "bench/random.h"

#include <cmath>
#include <random>

namespace fieldlock::bench {

Random::Random(std::uint64_t seed, std::uint64_t stream) {
  std::seed_seq sequence{seed, seed >> 32U, stream, stream >> 32U};
  engine_.seed(sequence);
}

double Random::draw_fraction() { return std::ldexp(static_cast<double>(engine_()), -32); }

std::uint64_t Random::draw_index(std::uint64_t count) {
  return static_cast<std::uint64_t>(draw_fraction() * static_cast<double>(count));
}

// Rejection sampling from the continuous density x^-exponent, which needs no table. The density is convex, so
// its area over [k - 0.5, k + 0.5] is at least k^-exponent, and exactly that much of the area is accepted.
std::uint64_t Random::draw_zipf(std::uint64_t count, double exponent) {
  if (exponent == 0 || count == 1) return draw_index(count);
  const double power = 1 - exponent;
  const auto integrate = [power](double x) { return power == 0 ? std::log(x) : std::pow(x, power) / power; };
  const double lowest_area = integrate(1.5) - 1;
  const double highest_area = integrate(static_cast<double>(count) + 0.5);
  while (true) {
    const double area = std::lerp(lowest_area, highest_area, draw_fraction());
    const double x = power == 0 ? std::exp(area) : std::pow(area * power, 1 / power);
    const double k = std::fmin(std::fmax(std::round(x), 1), static_cast<double>(count));
    if (area >= integrate(k + 0.5) - std::pow(k, -exponent)) return static_cast<std::uint64_t>(k) - 1;
  }
}

}  // namespace fieldlock::bench
