#include "mount/deferred_creates.h"

#include <algorithm>
#include <system_error>
#include <utility>
#include <vector>

#include "mount/errors.h"
#include "mount/request_wait.h"

namespace fieldlock::mount {
namespace {

/// Each pending create blocks a thread.
constexpr std::size_t max_pending_count = 256;
/// As inode numbers, the aliases would be the last directories of the last possible shard.
constexpr std::uint64_t first_alias = ~std::uint64_t{UINT32_MAX};

}  // namespace

auto DeferredCreates::add_create(EntryName name, WriterId writer, absl::FunctionRef<bool()> may_have_watchers,
                                 Finisher finisher) -> std::optional<Registration> {
  auto create = std::make_shared<PendingCreate>(std::move(name), writer);
  create->finisher = std::move(finisher);
  const std::scoped_lock lock{mutex_};
  if (pending_creates_.size() >= max_pending_count || may_have_watchers()) return std::nullopt;
  while (create->alias == 0 || outcomes_.contains(create->alias) || pending_creates_.contains(create->alias))
    create->alias = first_alias + next_alias_index_++;
  pending_creates_.emplace(create->alias, create);
  pending_count_ = pending_creates_.size();
  uncertain_opens_.emplace(create->alias, create->name.parent);
  return Registration{create->alias, [create](Result<InodeReply> result) {
                        {
                          const std::scoped_lock create_lock{create->mutex};
                          create->result = std::move(result);
                        }
                        create->condition.notify_all();
                      }};
}

InodeId DeferredCreates::resolve_node_id(std::uint64_t node_id) {
  if (node_id < first_alias) return InodeId{node_id};
  std::unique_lock lock{mutex_};
  if (const auto position = pending_creates_.find(node_id); position != pending_creates_.end()) {
    const std::shared_ptr<PendingCreate> create = position->second;
    lock.unlock();
    try {
      finish_create(*create);
    } catch (const std::system_error&) {
      throw_errno(ETIMEDOUT);  // The create may still apply.
    }
    lock.lock();
  }
  const auto position = outcomes_.find(node_id);
  if (position == outcomes_.end()) return InodeId{node_id};
  if (!position->second) throw_errno(position->second.error());
  return *position->second;
}

std::optional<InodeId> DeferredCreates::find_inode(std::uint64_t node_id) {
  if (node_id < first_alias) return InodeId{node_id};
  const std::scoped_lock lock{mutex_};
  if (pending_creates_.contains(node_id)) return std::nullopt;
  const auto position = outcomes_.find(node_id);
  if (position == outcomes_.end()) return InodeId{node_id};
  return position->second ? std::optional{*position->second} : std::nullopt;
}

void DeferredCreates::remove_alias(std::uint64_t node_id) {
  if (node_id < first_alias) return;
  const std::scoped_lock lock{mutex_};
  outcomes_.erase(node_id);
  pending_creates_.erase(node_id);
  pending_count_ = pending_creates_.size();
  remove_uncertain_open(node_id);
}

void DeferredCreates::record_release(std::uint64_t node_id) {
  if (node_id < first_alias) return;
  const std::scoped_lock lock{mutex_};
  remove_uncertain_open(node_id);
}

void DeferredCreates::remove_uncertain_open(std::uint64_t alias) {
  if (uncertain_opens_.erase(alias) != 0) uncertain_open_condition_.notify_all();
}

void DeferredCreates::wait_for_uncertain_opens(std::optional<InodeId> directory) {
  std::unique_lock lock{mutex_};
  wait_until_deadline(uncertain_open_condition_, lock, [&] {
    return std::ranges::none_of(uncertain_opens_,
                                [&](const auto& item) { return !directory || item.second == directory; });
  });
}

void DeferredCreates::wait_for_name(const EntryName& name) {
  finish_creates([&](const PendingCreate& create) { return create.name == name; });
}

void DeferredCreates::wait_for_directory(InodeId directory) {
  finish_creates([&](const PendingCreate& create) { return create.name.parent == directory; });
}

// A new file has its creator as the writer, unless the lock was taken away, which abandons generation 0.
void DeferredCreates::wait_for_creator(const Attributes& file) {
  const ContentState& content = file.size->content;
  finish_creates([&](const PendingCreate& create) {
    return content.writer == create.writer || content.is_abandoned || content.generation != 0;
  });
}

void DeferredCreates::finish_creates(absl::FunctionRef<bool(const PendingCreate&)> predicate) {
  if (pending_count_ == 0) return;
  std::vector<std::shared_ptr<PendingCreate>> creates;
  {
    const std::scoped_lock lock{mutex_};
    for (const auto& [alias, create] : pending_creates_) {
      if (predicate(*create)) creates.push_back(create);
    }
  }
  for (const auto& create : creates) finish_create(*create);
}

void DeferredCreates::finish_create(PendingCreate& create) {
  std::unique_lock create_lock{create.mutex};
  wait_until_deadline(create.condition, create_lock, [&] { return create.result.has_value(); });
  if (!create.finisher) return;
  std::expected<InodeId, int> outcome;
  try {
    outcome = std::exchange(create.finisher, nullptr)(create.alias, *create.result);
  } catch (const std::system_error& error) {
    outcome = std::unexpected(error.code().value());
  }
  const std::scoped_lock lock{mutex_};
  if (pending_creates_.erase(create.alias) != 0) outcomes_.emplace(create.alias, outcome);
  if (outcome) remove_uncertain_open(create.alias);
  pending_count_ = pending_creates_.size();
}

}  // namespace fieldlock::mount
