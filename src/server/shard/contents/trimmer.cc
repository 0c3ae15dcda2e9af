#include "server/shard/contents/trimmer.h"

#include "fieldlock/limits.h"
#include "server/namespace/extent_editor.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_step_chunk_count = 64;

/// The chunks of an erased inode are all trimmed.
std::optional<std::uint64_t> get_first_trimmed_chunk(const std::optional<InodeRow>& row) {
  return row ? get_map_state(*row).first_trimmed_chunk : 0;
}

}  // namespace

Trimmer::Trimmer(ServerContext context, ShardNamespace& space) : context_(context), space_(space) {
  space_.pending_work_observers.emplace_back([this](std::string_view key) {
    if (parse_work_kind(key) == WorkKind::trim) start_trim(parse_work_inode(key));
  });
}

Task<> Trimmer::resume_trims() {
  for (const KeyValue& row :
       co_await space_.state.scan_all(make_work_key(WorkKind::trim), make_work_end_key(WorkKind::trim)))
    start_trim(parse_work_inode(row.key));
}

Future<> Trimmer::wait_for_trim(InodeId inode) { return start_trim(inode).wait(context_.scheduler); }

WaitQueue& Trimmer::start_trim(InodeId inode) {
  const auto [trim, is_new] = trims_.try_emplace(inode);
  if (is_new) tasks_.spawn(run_trim(inode));
  return trim->second;
}

Task<> Trimmer::run_trim(InodeId inode) {
  do {  // NOLINT(cppcoreguidelines-avoid-do-while)
    co_await yield_background_work(context_.scheduler);
    co_await space_.state.wait_for_commit(space_.state.get_latest_index());
  } while (!co_await trim_chunks(inode));
  context_.counters.record("contents.trimmed");
  trims_.extract(inode).mapped().notify_all();
}

// It needs no lock: nothing else writes or reads these chunks.
Task<bool> Trimmer::trim_chunks(InodeId inode) {
  Workspace workspace{space_};
  const std::optional<std::uint64_t> first = co_await compute_with_rows(
      workspace, [&](Workspace& rows) { return get_first_trimmed_chunk(rows.read_inode(inode)); });
  if (!first) co_return true;
  const std::string end_key = make_chunk_key(inode, (max_file_size_bytes / chunk_bytes) + 1);
  ScanPage page = co_await space_.state.scan(make_chunk_key(inode, *first), end_key, max_step_chunk_count);
  while (page.rows.empty() && page.resume_after)
    page = co_await space_.state.scan(*page.resume_after + '\0', end_key, max_step_chunk_count);
  const bool has_ended = co_await compute_with_rows(workspace, [&](Workspace& rows) {
    std::optional<InodeRow> row = rows.read_inode(inode);
    MapState map = row ? get_map_state(*row) : MapState{};
    ExtentEditor editor{rows, inode, map};
    std::size_t extent_count = 0;
    for (const KeyValue& chunk : page.rows) {
      if (extent_count >= max_chunk_extent_count) break;
      extent_count += std::exchange(editor.edit_chunk(parse_chunk_key(chunk.key)), {}).size();
    }
    editor.write_changes();
    // Another truncation may have lowered the start since the scan.
    const bool is_last_step = page.rows.empty() && get_first_trimmed_chunk(row) == first;
    if (is_last_step) {
      map.first_trimmed_chunk.reset();
      rows.erase(make_work_key(WorkKind::trim, inode));
    }
    if (row) {
      set_map_state(*row, map);
      rows.put_inode(inode, *row);
    }
    return is_last_step;
  });
  workspace.commit();
  co_return has_ended;
}

}  // namespace fieldlock
