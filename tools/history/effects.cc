#include "history/effects.h"

namespace fieldlock::history {

bool is_always_written(const std::vector<Trace>& explanations, const Register* destination) {
  return std::ranges::all_of(explanations,
                             [&](const Trace& trace) { return trace.find_write(destination) != nullptr; });
}

std::vector<Version*> Effects::announce(const std::vector<Trace>& explanations, Time now) {
  std::vector<Version*> added;
  for (const Trace& trace : explanations) {
    for (const Write& write : trace.writes) {
      std::vector<Version*>& bucket = get_bucket(write);
      // A version that has expired cannot stand for a later write of its value.
      auto version = std::ranges::find_if(bucket, [&](const Version* each) {
        return (each->is_live() || (each->expiry != min_time && each->first_end >= trace.max_update_time)) &&
               model_.is_same_value(each->value, write.value);
      });
      if (version == bucket.end()) {
        version =
            bucket.insert(version, &model_.add_version(*write.destination, write.value, index_, call_.start));
        (*version)->announce_time = now;
        (*version)->first_end = min_time;
        versions_.push_back(*version);
        live_versions_.push_back(*version);
        added.push_back(*version);
      }
      (*version)->first_end = std::max((*version)->first_end, trace.max_update_time);
      std::vector<Links>& old_links = (*version)->old_links;
      if (!write.old_links.empty() && std::ranges::count(old_links, write.old_links) == 0) {
        old_links.push_back(write.old_links);
      }
    }
    for (const Delta& delta : trace.deltas) {
      auto effect = std::ranges::find(counters_, delta.counter, &CounterEffect::counter);
      if (effect == counters_.end()) effect = counters_.insert(effect, {delta.counter});
      const Range widened = effect->announced.unite(delta.range);
      delta.counter->announce(effect->announced, widened, now);
      effect->announced = effect->committed = widened;
    }
    for (const LoggedDelta& delta : trace.logged_deltas) {
      if (std::ranges::count(logs_, delta.log) == 0) logs_.push_back(delta.log);
      delta.log->announce(index_, call_, delta);
    }
  }
  return added;
}

std::vector<Version*>& Effects::get_bucket(const Write& write) {
  const auto* links = std::get_if<Links>(&write.value);
  return buckets_[{write.destination, links != nullptr ? *links : Links{}}];
}

void Effects::revise_bounds(const std::vector<Trace>& explanations, Time now) {
  std::erase_if(live_versions_, [](const Version* version) { return !version->is_live(); });
  for (Version* version : live_versions_) version->first_end = version->closed_end;
  for (const Trace& trace : explanations) {
    for (const Write& write : trace.writes) {
      for (Version* version : get_bucket(write)) {
        if (!version->is_live() || !model_.is_same_value(version->value, write.value)) continue;
        version->first_end = std::max(version->first_end, trace.max_update_time);
        // The next revision covers only later moments, and a source can still expire at an earlier one.
        if (trace.min_update_time < now)
          version->closed_end = std::max(version->closed_end, std::min(trace.max_update_time, now));
      }
    }
  }
  for (Version* version : live_versions_) {
    if (version->first_end == min_time) version->owner->expire(*version, min_time, now);
  }
}

void Effects::commit(const std::vector<Trace>& explanations, Time now) {
  for (Version* version : versions_) {
    version->first_end = std::min(version->first_end, now);
    version->is_committed = true;
  }
  if (explanations.empty()) return;
  absl::flat_hash_set<const Version*> written;
  for (const Trace& trace : explanations) {
    for (const Write& write : trace.writes) {
      for (const Version* version : get_bucket(write)) {
        if (model_.is_same_value(version->value, write.value)) written.insert(version);
      }
    }
  }
  for (Version* version : versions_) {
    if (!written.contains(version)) version->owner->expire(*version, min_time, now);
  }
  for (const Write& write : explanations.front().writes) {
    if (!is_always_written(explanations, write.destination)) continue;
    write.destination->supersede(index_, call_.start, now, now);
    if (write.destination->get_key().field == Field::links)
      write.destination->expire_underived(index_, call_.start, now);
  }
  for (CounterEffect& effect : counters_) {
    const auto get_delta = [&](const Trace& trace) {
      const auto delta = std::ranges::find(trace.deltas, effect.counter, &Delta::counter);
      return delta != trace.deltas.end() ? delta->range : Range{};
    };
    effect.committed = get_delta(explanations.front());
    for (const Trace& trace : explanations) effect.committed = effect.committed.unite(get_delta(trace));
  }
  for (ChangeLog* log : logs_) {
    std::vector<const GroupDelta*> deltas;
    deltas.reserve(explanations.size());
    for (const Trace& trace : explanations) deltas.push_back(trace.find_delta(log));
    log->commit(index_, call_, deltas);
  }
}

void Effects::settle_deltas(Time now) {
  for (const CounterEffect& effect : counters_)
    effect.counter->settle(effect.announced, effect.committed, now);
  counters_.clear();
  for (ChangeLog* log : std::exchange(logs_, {})) log->settle(index_, now);
}

}  // namespace fieldlock::history
