#pragma once

#include <list>
#include <optional>

#include "simulation/contents/content_checker.h"
#include "simulation/contents/simulated_mount.h"

namespace fieldlock::simulation {

/// A file of the workload.
struct CheckedFile {
  std::string path;
  InodeId inode{};
  ContentChecker checker;
  std::uint64_t base = 0;  ///< No write starts before it.
  /// If set, only this mount writes, so that no fault but its crash may lose a change.
  std::optional<std::size_t> only_writer;
};

/// What the faults of a run permit.
struct Expectations {
  bool may_lose_shared_files = false;  ///< A writer may be silent for longer than a lease.
  bool may_fail_reads = false;         ///< The store returns wrong bytes.
  bool sees_buffered_writes = false;   ///< Every writer answers in time, so a refresh sees its writes.
};

/// The processes and the page cache of one mount, for one file. It checks everything that they see.
class FileUser final : private contents::PageCache {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  /// Runs in the mount's process.
  FileUser(World& world, SimulatedMount& mount, CheckedFile& file, const Expectations& expectations,
           std::uint64_t seed);
  ~FileUser() override;

  /// Opens the file, uses it at random and closes it.
  Task<> run_session(bool is_writer);
  /// Refreshes the file and reads all of it.
  Task<> read_whole_file();

 private:
  using StateId = ContentChecker::StateId;
  struct OpenHandle {
    contents::HandleId id{};
    std::optional<StateId> last_change;
    bool has_failed = false;
  };

  void handle_grant(contents::LeaseMode mode) override;
  void handle_refusal(const contents::FileError& error) override;
  void revoke_pages(contents::RecallCause cause, Action on_revoked) override;
  Task<> finish_revocation(Action on_revoked);

  Task<> pause(Duration max_duration);
  [[nodiscard]] FileRange draw_range();
  [[nodiscard]] std::string draw_bytes(std::size_t length);
  Task<> refresh();
  Task<> read_range(FileRange range);
  Task<> seek_data(std::uint64_t offset);
  /// Waits for the exclusive lease, and until no other change has this time.
  Task<> prepare_change();
  Task<> change_file(OpenHandle& handle);
  Task<> write_fragments(OpenHandle& handle);
  void write_range(OpenHandle& handle, FileRange range, bool is_append = false);
  StateId record_change(FileChange change);
  Task<> flush(OpenHandle& handle);
  void record_failure(OpenHandle& handle, const contents::FileError& error);

  World& world_;
  SimulatedMount& mount_;
  CheckedFile& checked_;
  ContentChecker& checker_;
  Expectations expectations_;
  Random random_;
  contents::ContentFile& file_;
  std::size_t writer_count_ = 0;

  bool has_lease_ = false;
  StateId state_ = 0;  ///< Valid under a lease, like `image_`.
  FileImage image_;
  bool is_acquiring_ = false;
  StateId published_at_request_ = 0;
  std::optional<std::int64_t> last_change_time_ns_;
  /// For each read in progress, the ranges that have changed since its start.
  std::list<std::vector<FileRange>> concurrent_changes_;
  TaskScope tasks_;
};

}  // namespace fieldlock::simulation
