#include "bench/arrivals.h"

#include <algorithm>
#include <cmath>

namespace fieldlock::bench {

Arrivals::Arrivals(const ActorSpec& actor, Options options, Random random)
    : actor_(&actor), options_(options), random_(random), ordinal_(options.share_index) {
  advance();
}

void Arrivals::advance() {
  using Seconds = std::chrono::duration<double>;
  if (actor_->has_even_arrivals) {
    steady_seconds_ = (static_cast<double>(ordinal_) + 0.5) / options_.rate;
    session_index_ = ordinal_ % actor_->session_count;
    ordinal_ += options_.share_count;
  } else {
    steady_seconds_ -=
        std::log1p(-random_.draw_fraction()) * static_cast<double>(options_.share_count) / options_.rate;
    session_index_ = random_.draw_index(actor_->session_count);
  }
  constexpr double max_offset_seconds = 1e9;  // Beyond any run, and within the range of Duration.
  const double factor = options_.initial_burst.rate_factor;
  const double seconds =
      std::max(steady_seconds_ / factor,
               steady_seconds_ - ((factor - 1) * Seconds{options_.initial_burst.duration}.count()));
  offset_ = std::chrono::duration_cast<Duration>(Seconds{std::min(seconds, max_offset_seconds)});
  if (const auto& burst = actor_->burst) {
    const Duration phase = offset_ % burst->period;
    offset_ += std::chrono::duration_cast<Duration>(phase * (Seconds{burst->active} / burst->period)) - phase;
  }
}

}  // namespace fieldlock::bench
