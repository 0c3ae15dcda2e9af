#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace fieldlock::bench {
namespace {

constexpr unsigned precision_bit_count = 7;

std::size_t get_bucket_index(std::uint64_t value) {
  const unsigned shift =
      std::max<unsigned>(std::bit_width(value), precision_bit_count + 1) - precision_bit_count - 1;
  return (std::size_t{shift} << precision_bit_count) + (value >> shift);
}

Duration get_bucket_max(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> precision_bit_count, 1) - 1;
  return Duration{((index - (shift << precision_bit_count) + 1) << shift) - 1};
}

}  // namespace

void Histogram::record(Duration value) {
  const std::size_t index = get_bucket_index(std::max(value, Duration::zero()).count());
  if (index >= buckets.size()) buckets.resize(index + 1);
  ++buckets[index];
  ++count;
  max = std::max(max, value);
}

void Histogram::merge(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (std::size_t index = 0; index < other.buckets.size(); ++index) buckets[index] += other.buckets[index];
  count += other.count;
  max = std::max(max, other.max);
}

void Histogram::subtract(const Histogram& earlier) {
  for (std::size_t index = 0; index < earlier.buckets.size(); ++index)
    buckets.at(index) -= earlier.buckets[index];
  count -= earlier.count;
}

Duration Histogram::get_quantile(double quantile) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(count)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    cumulative_count += buckets[index];
    if (cumulative_count >= rank) return std::min(get_bucket_max(index), max);
  }
  return Duration::zero();
}

}  // namespace fieldlock::bench
