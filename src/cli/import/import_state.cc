#include "cli/import/import_state.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>

namespace fieldlock::cli {
namespace {

/// The ends of the markers' names, by RemainingWork.
constexpr std::array<std::string_view, 4> marker_suffixes{"all", "ownership", "owner", "xattrs"};

/// A name can have the maximum length, so other names can contain only its hash.
std::string format_name_hash(std::string_view name) {
  const XXH128_hash_t hash = XXH3_128bits(name.data(), name.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string make_key_prefix(InodeId directory) { return fmt::format("{}-", std::to_underlying(directory)); }
std::string make_key(const Location& entry) {
  return make_key_prefix(entry.base) + format_name_hash(entry.path);
}

template <class Reply>
Result<void> discard_reply(const Result<Reply>& result) {
  if (!result) return std::unexpected(result.error());
  return {};
}

}  // namespace

ImportState::ImportState(TreeWalker& walker, const Location& root)
    : walker_(walker), location_(root.base, ".fieldlock-import-" + format_name_hash(root.path)) {}

Task<Result<void>> ImportState::load_markers() {
  const Result<StatReply> stat =
      co_await walker_.call(Stat{location_, Groups::ownership | Groups::link, /*follow=*/false});
  if (!stat) co_return stat.error().status == Status::not_found ? Result<void>{} : discard_reply(stat);
  directory_ = stat->attributes.inode;
  owner_uid_ = stat->attributes.ownership->uid;
  link_ctime_ns_ = stat->attributes.link->ctime_ns;
  const TreeEntry directory{.location = location_, .attributes = stat->attributes};
  co_return co_await walker_.visit_children(directory, Groups::none, [this](TreeEntry marker) -> Task<> {
    const std::string& name = marker.location.path;
    const std::size_t separator_index = name.rfind('.');
    const auto* suffix = std::ranges::find(marker_suffixes, name.substr(separator_index + 1));
    if (suffix != marker_suffixes.end())
      markers_[name.substr(0, separator_index)] =
          static_cast<RemainingWork>(suffix - marker_suffixes.begin());
    co_return;
  });
}

RemainingWork ImportState::get_remaining_work(const Location& entry) const {
  const auto marker = markers_.find(make_key(entry));
  return marker == markers_.end() ? RemainingWork::none : marker->second;
}

bool ImportState::has_markers_in(InodeId directory) const {
  const std::string prefix = make_key_prefix(directory);
  const auto marker = markers_.lower_bound(prefix);
  return marker != markers_.end() && marker->first.starts_with(prefix);
}

Location ImportState::get_marker_location(std::string_view key, RemainingWork work) const {
  return {*directory_, fmt::format("{}.{}", key, marker_suffixes.at(std::to_underlying(work)))};
}

Task<Result<void>> ImportState::set_remaining_work(Location entry, RemainingWork work) {
  if (work == get_remaining_work(entry)) co_return {};
  if (!directory_) {
    const Result<InodeReply> created = co_await walker_.call(Mkdir{location_, 0700});
    if (!created) co_return discard_reply(created);
    directory_ = created->inode;
  }
  co_return co_await set_marker(make_key(entry), work);
}

Task<Result<void>> ImportState::set_marker(std::string key, RemainingWork work) {
  const auto marker = markers_.find(key);
  Result<void> result;
  if (marker == markers_.end()) {
    result = discard_reply(co_await walker_.call(Create{get_marker_location(key, work), 0600}));
  } else if (work == RemainingWork::none) {
    result = discard_reply(co_await walker_.call(Unlink{get_marker_location(key, marker->second)}));
  } else {
    result = discard_reply(co_await walker_.call(
        Rename{get_marker_location(key, marker->second), get_marker_location(key, work)}));
  }
  if (result && work == RemainingWork::none) markers_.erase(key);
  if (result && work != RemainingWork::none) markers_[key] = work;
  co_return result;
}

Task<Result<void>> ImportState::remove_state() {
  if (!directory_) co_return {};
  while (!markers_.empty()) {
    const Result<void> removed = co_await set_marker(markers_.begin()->first, RemainingWork::none);
    if (!removed) co_return removed;
  }
  directory_.reset();
  owner_uid_.reset();
  co_return discard_reply(co_await walker_.call(Rmdir{location_}));
}

}  // namespace fieldlock::cli
