#include "mount/deferred_creates.h"

#include <system_error>
#include <utility>
#include <vector>

#include "mount/errors.h"
#include "mount/request_wait.h"

namespace fieldlock::mount {
namespace {

constexpr std::size_t max_pending_count = 256;
/// As inode numbers, the aliases would be the last directories of the last possible shard.
constexpr std::uint64_t first_alias = ~std::uint64_t{UINT32_MAX};

}  // namespace

bool DeferredCreates::is_full() const { return pending_count_ >= max_pending_count; }

auto DeferredCreates::add_create(EntryName name, WriterId writer, Finisher finisher) -> Registration {
  auto create = std::make_shared<PendingCreate>(std::move(name), writer);
  create->finisher = std::move(finisher);
  const std::scoped_lock lock{mutex_};
  while (create->alias == 0 || outcomes_.contains(create->alias) || pending_creates_.contains(create->alias))
    create->alias = first_alias + next_alias_index_++;
  pending_creates_.emplace(create->alias, create);
  pending_count_ = pending_creates_.size();
  return {create->alias, [create](Result<InodeReply> result) {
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
  pending_count_ = pending_creates_.size();
}

}  // namespace fieldlock::mount
