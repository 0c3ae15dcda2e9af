#include "server/namespace/result_sources.h"

#include <algorithm>

#include "common/base/codec.h"

namespace fieldlock {
namespace {

void raise_epochs(ResultSource& source, const ResultSource& other) {
  source.latest_epoch = std::max(source.latest_epoch, other.latest_epoch);
  source.latest_resent_epoch = std::max(source.latest_resent_epoch, other.latest_resent_epoch);
}

/// Returns whether `source` may have executed another copy of `mutation`. All copies have the same epoch, and
/// all but one are resent.
bool may_have_executed(const ResultSource& source, const Mutation& mutation) {
  return mutation.epoch <= (mutation.is_resent ? source.latest_epoch : source.latest_resent_epoch);
}

}  // namespace

void merge_result_sources(std::vector<ResultSource>& sources, const std::vector<ResultSource>& additions) {
  for (const ResultSource& addition : additions) {
    const auto position = std::ranges::lower_bound(sources, addition.shard, {}, &ResultSource::shard);
    if (position != sources.end() && position->shard == addition.shard) {
      raise_epochs(*position, addition);
    } else {
      sources.insert(position, addition);
    }
  }
}

void ResultSources::restore_sources(InodeId directory, const std::vector<ResultSource>& sources) {
  DirectorySources& entry = directories_[directory];
  directories_by_epoch_.erase({entry.latest_epoch, directory});
  source_count_ -= entry.sources.size();
  merge_result_sources(entry.sources, sources);
  source_count_ += entry.sources.size();
  for (const ResultSource& source : sources) {
    entry.latest_epoch = std::max(entry.latest_epoch, source.latest_epoch);
    raise_epochs(max_epochs_, source);
  }
  entry.version = ++latest_version_;
  directories_by_epoch_.emplace(entry.latest_epoch, directory);
}

void ResultSources::add_sources(const AddResultSourcesStep& step) {
  std::vector<ResultSource> sources = step.sources;
  std::erase_if(sources, [&](const ResultSource& source) { return source.shard == shard_; });
  if (sources.empty()) return;
  restore_sources(step.directory, sources);
  state_.write(make_key(RowKind::result_sources, step.directory),
               encode(directories_.at(step.directory).sources));
}

std::vector<ResultSource> ResultSources::list_for_move(InodeId directory) const {
  std::vector<ResultSource> sources{results_.make_source(shard_)};
  if (const auto entry = directories_.find(directory); entry != directories_.end())
    merge_result_sources(sources, entry->second.sources);
  return sources;
}

std::vector<ResultSource> ResultSources::list_for_removal(InodeId directory) const {
  constexpr std::uint32_t epoch_rounding_mask = 63;
  std::vector<ResultSource> sources = list_for_move(directory);
  for (ResultSource& source : sources) {
    source.latest_epoch |= epoch_rounding_mask;
    // A first copy cannot apply in a removed directory, and after a resend nobody waits for its answer.
    source.latest_resent_epoch = 0;
  }
  return sources;
}

ResultSources::Selection ResultSources::select_shards(const Mutation& mutation) const {
  if (!may_have_executed(max_epochs_, mutation) || mutation.target.name.empty()) return {};
  const auto entry = directories_.find(mutation.target.inode);
  if (entry == directories_.end()) return {};
  Selection selection{.version = entry->second.version};
  for (const ResultSource& source : entry->second.sources) {
    if (may_have_executed(source, mutation)) selection.shards.push_back(source.shard);
  }
  return selection;
}

std::size_t ResultSources::expire_sources(std::uint32_t current_epoch, std::size_t max_count) {
  state_.begin_change();
  std::size_t count = 0;
  for (; count < max_count && !directories_by_epoch_.empty(); ++count) {
    const auto [epoch, directory] = *directories_by_epoch_.begin();
    const std::uint64_t retention_epoch_count = source_count_ > options_.max_row_count
                                                    ? options_.min_idle_epoch_count
                                                    : options_.retention_epoch_count;
    if (epoch + retention_epoch_count >= current_epoch) break;
    results_.raise_expired_epoch(epoch);
    state_.write(make_key(RowKind::result_sources, directory), std::nullopt);
    source_count_ -= directories_.extract(directory).mapped().sources.size();
    directories_by_epoch_.erase(directories_by_epoch_.begin());
  }
  return count;
}

}  // namespace fieldlock
