#include "bench/arrivals.h"

#include <algorithm>
#include <cmath>

namespace fieldlock::bench {
namespace {

std::size_t draw_session_index(const ActorSpec& actor, Random& random) {
  if (!actor.skew || actor.session_count < 2) return random.draw_index(actor.session_count);
  const std::size_t busy_count = std::clamp<std::size_t>(
      std::lround(actor.skew->session_share * actor.session_count), 1, actor.session_count - 1);
  return random.draw_fraction() < actor.skew->job_share
             ? random.draw_index(busy_count)
             : busy_count + random.draw_index(actor.session_count - busy_count);
}

}  // namespace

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
    session_index_ = draw_session_index(*actor_, random_);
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
