#include "server/mesh/round_trip_meter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <utility>

namespace fieldlock {
namespace {

/// Several for each link, so that neither one stall nor the echo of an earlier process's clock moves a
/// median.
constexpr std::size_t sample_count_per_median = 64;

/// The timestamps wrap around.
struct Trailer {
  boost::endian::little_uint32_buf_t send_time_us;
  boost::endian::little_uint32_buf_t echoed_time_us;  ///< 0: none.
};
static_assert(sizeof(Trailer) == RoundTripMeter::trailer_bytes);

std::uint32_t make_timestamp(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

}  // namespace

void RoundTripMeter::append_trailer(ServerId destination, TimePoint now, std::string& frame) {
  const auto offset_us = std::exchange(clock_offsets_us_[std::to_underlying(destination)], std::nullopt);
  Trailer trailer{};
  trailer.send_time_us = make_timestamp(now);
  trailer.echoed_time_us = offset_us ? make_timestamp(now) + *offset_us : 0;
  frame.append(std::bit_cast<std::array<char, trailer_bytes>>(trailer).data(), trailer_bytes);
}

Duration RoundTripMeter::record_trailer(ServerId sender, TimePoint now, std::string_view trailer) {
  Trailer fields{};
  std::memcpy(&fields, trailer.data(), std::min(trailer.size(), sizeof(fields)));
  clock_offsets_us_[std::to_underlying(sender)] = fields.send_time_us.value() - make_timestamp(now);
  if (fields.echoed_time_us.value() == 0) return {};
  // A faster clock at the other end can make a sample negative.
  const auto sample_us = static_cast<std::int32_t>(make_timestamp(now) - fields.echoed_time_us.value());
  const Duration sample = samples_.emplace_back(std::max(sample_us, 0) * 1us);
  if (samples_.size() < sample_count_per_median) return sample;
  const auto middle = samples_.begin() + (sample_count_per_median / 2);
  std::ranges::nth_element(samples_, middle);
  median_ = *middle;
  samples_.clear();
  return sample;
}

}  // namespace fieldlock
