#include "server/shard/content_service.h"

#include <algorithm>
#include <limits>

#include "server/namespace/workspace.h"

namespace fieldlock {

Task<ContentResult> ContentService::handle(ContentCall call) {
  return std::visit([this](auto& request) { return handle_request(std::move(request)); }, call.request);
}

Task<ContentResult> ContentService::handle_request(IdentityRead /*request*/) {
  // No namespace has epoch 0.
  return handle_request(DirectoryBinding{});
}

Task<ContentResult> ContentService::handle_request(DirectoryBinding request) {
  Workspace workspace{space_};
  DirectoryFingerprint fingerprint{};
  DirectoryToken token;
  const NamespaceIdentity identity = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    auto stored = rows.read_existing<NamespaceIdentity>(make_identity_key());
    if (stored.epoch == request.epoch && stored.data_directory == DataDirectoryId{}) {
      stored.data_directory = request.data_directory;
      rows.put(make_identity_key(), stored);
    }
    fingerprint = rows.read<DirectoryFingerprint>(make_fingerprint_key()).value_or(DirectoryFingerprint{});
    if (stored.epoch == request.epoch && stored.data_directory == request.data_directory &&
        request.fingerprint != DirectoryFingerprint{} &&
        (fingerprint == DirectoryFingerprint{} || request.should_replace_fingerprint)) {
      fingerprint = request.fingerprint;
      rows.put(make_fingerprint_key(), fingerprint);
    }
    token = rows.read<DirectoryToken>(make_token_key()).value_or(DirectoryToken{});
    return stored;
  });
  workspace.commit();
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return ContentResult{
      .reply = NamespaceDescription{identity, space_.cluster_map.shard_count, options_.content_retention,
                                    space_.cluster_map.lease_duration, fingerprint, token}};
}

Task<ContentResult> ContentService::handle_request(TokenReplacement request) {
  Workspace workspace{space_};
  const DirectoryToken token = co_await compute_with_rows(workspace, [](Workspace& rows) {
    return rows.read<DirectoryToken>(make_token_key()).value_or(DirectoryToken{});
  });
  // Mounts ask with an unchanged token first, so that idle ones do not use up the reserves that deletes need.
  if (token == request.expected_token && token == request.token && space_.state.is_space_critical())
    co_return ContentResult{.status = Status::no_space};
  if (token == request.expected_token && token != request.token)
    workspace.put(make_token_key(), request.token);
  workspace.commit();
  co_return co_await handle_request(IdentityRead{});
}

Task<ContentResult> ContentService::handle_request(ShardFence request) {
  Workspace workspace{space_};
  workspace.put(make_shard_fence_key(), request.fingerprint);
  workspace.commit();
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return ContentResult{};
}

Task<ContentResult> ContentService::handle_request(OpenFileReport request) {
  std::vector<InodeId> removed_inodes;
  // The retention of any other contents starts later.
  for (const InodeId inode : request.items) {
    for (auto start = retention_starts_.lower_bound({inode});
         start != retention_starts_.end() && start->first.inode == inode; ++start) {
      start->second = pass_number_;
      if (removed_inodes.empty() || removed_inodes.back() != inode) removed_inodes.push_back(inode);
    }
  }
  co_return ContentResult{.reply = std::move(removed_inodes)};
}

Task<ContentResult> ContentService::handle_request(ContentUsageRead request) {
  std::vector<std::string> keys;
  for (const ContentId& content : request.items) {
    keys.push_back(make_key(RowKind::inode, content.inode));
    keys.push_back(make_removal_key(content));
  }
  const BulkRead read = co_await space_.state.read_in_bulk(keys);
  std::vector<ContentUsage> usages;
  for (std::size_t index = 0; index < request.items.size(); ++index) {
    using enum ContentUsage::Kind;
    const ContentId& content = request.items[index];
    const std::optional<InodeRow> row = read.values[2 * index].transform(decode_row<InodeRow>);
    if (!row || content.generation < row->content.generation) {
      usages.push_back({content, read.values[(2 * index) + 1] ? removed : unknown});
    } else if (!row->may_have_contents() || content.generation > row->content.last_generation) {
      usages.push_back({content, future});
    } else {
      usages.push_back(
          {content, current, content.generation == row->content.generation ? row->size.written_size : 0});
    }
  }
  co_await space_.state.wait_until_readable(read.required_index);
  co_return ContentResult{.reply = std::move(usages)};
}

Task<ContentResult> ContentService::handle_request(RemovalScan request) {
  if (!request.last_content && scheduler_.get_time() < next_pass_time_)
    co_return ContentResult{.reply = RemovalPage{.is_refused = true}};
  next_pass_time_ = scheduler_.get_time() + (options_.content_retention / retention_pass_count);
  if (!request.last_content) {
    ++pass_number_;
    // A scan sorts the shard's recent entries too, which a shard without records should not pay for.
    if (!std::exchange(space_.may_have_removals, false)) co_return ContentResult{.reply = RemovalPage{}};
  }
  const ScanPage scanned = co_await space_.state.scan(
      make_removal_key(request.last_content.value_or(ContentId{})) + '\0',
      make_removal_key({InodeId{std::numeric_limits<std::uint64_t>::max()}}), options_.max_removal_page_size);
  if (!scanned.rows.empty() || scanned.resume_after) space_.may_have_removals = true;
  co_await space_.state.wait_until_readable(scanned.required_index);

  RemovalPage page{.last_content = scanned.resume_after.transform(parse_removal_key)};
  for (const auto& [key, value] : scanned.rows) {
    const auto [row, final_size] = decode_row<StoredRemoval>(value);
    const RemovalRecord record{parse_removal_key(key), row};
    if (is_due(record)) {
      page.due_records.push_back(record);
      if (final_size && !final_size->is_tail_valid) {
        page.final_lengths.push_back({record.content, final_size->written_size});
      } else if (final_size && final_size->recovery.tail_end_offset != 0) {
        page.final_lengths.push_back({record.content, final_size->recovery.tail_end_offset});
      }
    } else if (retention_starts_.size() < options_.max_timed_removal_count) {
      retention_starts_.try_emplace(record.content, pass_number_);
    }
  }
  co_return ContentResult{.reply = std::move(page)};
}

Task<ContentResult> ContentService::handle_request(RemovalErasure request) {
  std::vector<std::string> keys;
  for (const RemovalRecord& record : request.items) {
    keys.push_back(make_removal_key(record.content));
    keys.push_back(make_key(RowKind::final_xattrs, record.content.inode));
  }
  const BulkRead read = co_await space_.state.read_in_bulk(keys);
  // The reply does not wait for the commit, because a lost erasure only repeats a deletion.
  space_.state.begin_change();
  for (std::size_t index = 0; index < keys.size(); index += 2) {
    const RemovalRecord& record = request.items[index / 2];
    const std::optional<StoredRemoval> stored = read.values[index].transform(decode_row<StoredRemoval>);
    if (!stored || stored->row != record.row || !is_due(record)) continue;
    retention_starts_.erase(record.content);
    space_.state.write(keys[index], std::nullopt);
    if (stored->final_size && read.values[index + 1]) space_.state.write(keys[index + 1], std::nullopt);
  }
  co_return ContentResult{};
}

Task<ContentResult> ContentService::handle_request(RemovalRead request) {
  const std::vector keys{make_removal_key({request.inode, request.expected_generation})};
  const BulkRead read = co_await space_.state.read_in_bulk(keys);
  std::optional<FinalSize> final_size;
  if (read.values[0]) final_size = decode_row<StoredRemoval>(*read.values[0]).final_size;
  const std::string end_key = make_removal_key({request.inode, std::numeric_limits<std::uint64_t>::max()});
  // Generations only increase.
  for (std::optional<std::string> last_key = keys[0]; !final_size && last_key;) {
    const ScanPage page =
        co_await space_.state.scan(*last_key + '\0', end_key, options_.max_removal_page_size);
    for (const auto& [key, value] : page.rows) {
      if (!final_size) final_size = decode_row<StoredRemoval>(value).final_size;
    }
    last_key = page.resume_after;
  }
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return ContentResult{.reply = final_size};
}

Task<ContentResult> ContentService::handle_request(FinalXattrsRead request) {
  const std::vector keys{make_key(RowKind::final_xattrs, request.inode)};
  const BulkRead read = co_await space_.state.read_in_bulk(keys);
  co_await space_.state.wait_until_readable(space_.state.get_latest_index());
  co_return ContentResult{.reply = read.values[0].transform(decode_row<FinalXattrs>)};
}

bool ContentService::is_due(const RemovalRecord& record) const {
  if (record.row.cause != RemovalCause::unlinked) return true;
  const auto start = retention_starts_.find(record.content);
  return start != retention_starts_.end() && pass_number_ > start->second + retention_pass_count;
}

}  // namespace fieldlock
