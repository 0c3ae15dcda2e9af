#include "contents/markers/markers.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <deque>

#include "common/base/expected.h"

namespace fieldlock {
namespace {

constexpr std::size_t id_length = 16;
constexpr std::string_view dependents_prefix = "objects/markers/dependents/";
constexpr std::string_view bases_prefix = "objects/markers/bases/";
static_assert(dependents_prefix.starts_with(marker_prefix) && bases_prefix.starts_with(marker_prefix));

std::string make_epoch_prefix(NamespaceEpoch epoch) {
  return fmt::format("{}{}/", marker_prefix, format_id(epoch));
}

/// Returns the number that follows `prefix` at the start of `text`.
std::optional<std::uint64_t> parse_id(std::string_view text, std::string_view prefix = "") {
  if (!text.starts_with(prefix)) return std::nullopt;
  const std::string_view digits = text.substr(prefix.size(), id_length);
  std::uint64_t id = 0;
  const char* end = std::from_chars(digits.data(), digits.data() + digits.size(), id, 16).ptr;
  return end - digits.data() == id_length ? std::optional{id} : std::nullopt;
}

Task<StoreResult<std::vector<std::string>>> list_names(ObjectStore& store, std::string prefix) {
  std::vector<std::string> names;
  while (true) {
    StoreResult<ObjectPage> page = co_await store.list_objects({prefix, names.empty() ? "" : names.back()});
    if (!page) co_return std::unexpected(std::move(page.error()));
    for (ListedObject& object : page->objects) names.push_back(std::move(object.name));
    if (!page->has_more) co_return names;
  }
}

Future<StoreResult<>> create_marker(ObjectStore& store, std::string name, std::string text) {
  return store.put_object(
      {.name = std::move(name), .parts = {share_bytes(std::move(text) + '\n')}, .mode = PutMode::create});
}

}  // namespace

std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::string make_token_name(NamespaceEpoch epoch, std::uint64_t sequence) {
  return fmt::format("{}token.{}", make_epoch_prefix(epoch), format_id(sequence));
}

std::string make_heartbeat_name(NamespaceEpoch epoch, std::uint64_t leader, std::uint64_t number) {
  return fmt::format("{}heartbeat.{}.{}", make_epoch_prefix(epoch), format_id(leader), format_id(number));
}

std::string make_probe_name(ServerId server) {
  return fmt::format("{}probe.{}", marker_prefix, format_id(std::to_underlying(server)));
}

std::string make_successor_name(NamespaceEpoch epoch) { return make_epoch_prefix(epoch) + "successor"; }

std::string make_backup_marker_name(NamespaceEpoch epoch, BackupId backup) {
  return fmt::format("{}backup.{}", make_epoch_prefix(epoch), format_id(backup));
}

std::string make_release_marker_name(NamespaceEpoch epoch, BackupId backup, std::uint64_t nonce) {
  return fmt::format("{}release.{}.{}", make_epoch_prefix(epoch), format_id(backup), format_id(nonce));
}

std::string make_verdict_name(std::string release_name) {
  return release_name.replace(release_name.rfind('/') + 1, std::string_view{"release"}.size(), "verdict");
}

Task<StoreResult<EpochMarkers>> list_markers(ObjectStore& store, NamespaceEpoch epoch) {
  const std::string prefix = make_epoch_prefix(epoch);
  const StoreResult<std::vector<std::string>> names = co_await list_names(store, prefix);
  if (!names) co_return std::unexpected(names.error());
  EpochMarkers markers;
  for (const std::string& name : *names) {
    const std::string_view leaf = std::string_view{name}.substr(prefix.size());
    if (const auto sequence = parse_id(leaf, "token.")) markers.token_sequences.insert(*sequence);
    if (const auto leader = parse_id(leaf, "heartbeat.")) markers.heartbeat_names.emplace(*leader, name);
    if (const auto backup = parse_id(leaf, "backup.")) markers.backups.insert(BackupId{*backup});
    if (const auto backup = parse_id(leaf, "release."))
      markers.release_names.emplace(BackupId{*backup}, name);
    if (const auto backup = parse_id(leaf, "verdict."))
      markers.verdict_names.emplace(BackupId{*backup}, name);
    if (leaf == "successor") markers.has_successor = true;
  }
  co_return markers;
}

std::string name_dependent(NamespaceEpoch cluster) { return "cluster." + format_id(cluster); }

std::string name_dependent(BackupId backup) { return "backup." + format_id(backup); }

std::string make_dependent_marker_name(BackupId backup, std::string_view dependent) {
  return fmt::format("{}{}.{}", dependents_prefix, format_id(backup), dependent);
}

Task<StoreResult<std::multimap<BackupId, std::string>>> list_dependents(ObjectStore& store) {
  const StoreResult<std::vector<std::string>> names =
      co_await list_names(store, std::string{dependents_prefix});
  if (!names) co_return std::unexpected(names.error());
  constexpr std::size_t dependent_offset = dependents_prefix.size() + id_length + 1;
  std::multimap<BackupId, std::string> dependents;
  for (const std::string& name : *names) {
    if (const auto backup = parse_id(name, dependents_prefix); backup && name.size() > dependent_offset)
      dependents.emplace(BackupId{*backup}, name.substr(dependent_offset));
  }
  co_return dependents;
}

std::string make_base_marker_name(const BaseOwner& owner) {
  return fmt::format("{}{}.{}", bases_prefix, format_id(owner.epoch),
                     format_id(std::to_underlying(owner.namespace_id)));
}

Task<StoreResult<std::optional<BaseOwner>>> find_base_owner(ObjectStore& store) {
  const StoreResult<std::vector<std::string>> names = co_await list_names(store, std::string{bases_prefix});
  if (!names) co_return std::unexpected(names.error());
  for (const std::string& name : *names) {
    const auto epoch = parse_id(name, bases_prefix);
    const auto namespace_id =
        epoch ? parse_id(name.substr(bases_prefix.size() + id_length), ".") : std::nullopt;
    if (epoch && namespace_id) co_return BaseOwner{NamespaceEpoch{*epoch}, NamespaceId{*namespace_id}};
  }
  co_return std::nullopt;
}

Task<StoreResult<>> write_marker(ObjectStore& store, std::string name) {
  const StoreResult<> result = co_await create_marker(store, std::move(name), "");
  co_return !result && result.error().kind == StoreErrorKind::already_exists ? StoreResult<>{} : result;
}

Task<StoreResult<std::uint64_t>> claim_marker(ObjectStore& store, std::string name, std::uint64_t value) {
  const StoreResult<> created = co_await create_marker(store, name, format_id(value));
  if (created) co_return value;
  // A full store may refuse the PUT before it looks for the name.
  const StoreErrorKind kind = created.error().kind;
  if (kind != StoreErrorKind::already_exists && kind != StoreErrorKind::no_space)
    co_return std::unexpected(created.error());
  const StoreResult<std::string> text = co_await store.get_object({.name = std::move(name)});
  if (!text && kind == StoreErrorKind::no_space) co_return std::unexpected(created.error());
  co_return transform_value(text, [](const std::string& digits) { return parse_id(digits).value_or(0); });
}

Task<std::vector<StoreResult<>>> try_deletions(ObjectStore& store, std::vector<std::string> names,
                                               std::size_t concurrency) {
  std::vector<StoreResult<>> results;
  std::deque<Future<StoreResult<>>> deletions;
  std::size_t failure_count = 0;
  for (auto name = names.begin();; deletions.pop_front()) {
    while (name != names.end() && deletions.size() < concurrency && failure_count < concurrency)
      deletions.push_back(store.delete_object(std::move(*name++)));
    if (deletions.empty()) co_return results;
    results.push_back(co_await deletions.front());
    if (!results.back()) ++failure_count;
  }
}

Task<StoreResult<>> delete_objects(ObjectStore& store, std::vector<std::string> names,
                                   std::size_t concurrency) {
  const std::vector<StoreResult<>> results = co_await try_deletions(store, std::move(names), concurrency);
  const auto failure = std::ranges::find(results, false, &StoreResult<>::has_value);
  co_return failure != results.end() ? *failure : StoreResult<>{};
}

}  // namespace fieldlock
