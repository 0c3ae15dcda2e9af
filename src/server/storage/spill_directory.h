#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "server/storage/job_dispatcher.h"
#include "server/storage/spill_files.h"
#include "server/storage/worker_pool.h"

namespace fieldlock {

/// SpillFiles in a directory that exists only while it has files. Destroy it on the event loop's thread.
class SpillDirectory final : public SpillFiles {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// Deletes the files of an earlier process. Blocks.
  SpillDirectory(std::filesystem::path path, CompletionPoster poster);

  void write_file(std::uint64_t file_id, std::vector<SpillBlock> blocks, Action on_written) override;
  void read_block(std::uint64_t file_id, std::size_t block_index,
                  std::move_only_function<void(std::optional<SpillBlock>)> on_read) override;
  void remove_file(std::uint64_t file_id) override;

 private:
  struct BlockLocation {
    std::uint64_t offset = 0;
    std::size_t byte_count = 0;
    std::uint64_t checksum = 0;
  };

  // These run on thread_.
  [[nodiscard]] std::filesystem::path get_file_path(std::uint64_t file_id) const;
  void try_write_file(std::uint64_t file_id, const std::vector<SpillBlock>& blocks);
  [[nodiscard]] std::optional<SpillBlock> try_read_block(std::uint64_t file_id,
                                                         std::size_t block_index) const;

  std::filesystem::path path_;
  std::map<std::uint64_t, std::vector<BlockLocation>> locations_;  ///< By file id. Only thread_ uses it.
  JobDispatcher dispatcher_;
  WorkerPool thread_{"log-spill", 1, ThreadRole::worker};
};

}  // namespace fieldlock
