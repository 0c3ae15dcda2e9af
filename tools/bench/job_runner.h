#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/listing_check.h"
#include "bench/random.h"
#include "bench/statistics.h"
#include "bench/tree.h"

namespace fieldlock::bench {

/// What all workers of a run share.
struct RunContext {
  const Workload& workload;
  const Tree& tree;
  Verifier& verifier;
};

/// Turns the steps of one worker's jobs into requests, updates the model, and checks each answer. It performs
/// no I/O and has one call outstanding at most.
class JobRunner {
 public:
  struct CallReport {
    Metric metric = Metric::stat;
    Completion completion = Completion::ok;
    std::uint64_t entry_count = 0;
    std::optional<Duration> totals_lag;
  };

  JobRunner(const RunContext& context, const ActorSpec& actor, std::size_t creator_index,
            std::size_t worker_index, Random random);

  /// Draws a job. With a `copy_index`, its steps use that copy of each directory.
  void begin_job(std::optional<std::uint64_t> copy_index = std::nullopt);
  /// Returns the next request, or nothing when the job has ended. Any error ends a job.
  [[nodiscard]] std::optional<AnyRequest> begin_call();
  /// `start_time` is not after the start of the call.
  [[nodiscard]] CallReport end_call(const Result<AnyReply>& result, TimePoint start_time, TimePoint now);

 private:
  struct File {
    TrackedDirectory* directory = nullptr;
    FileName name;
    bool is_own = false;  ///< This job created it.
    InodeId inode{};      ///< Set by the reply to its create.
  };
  struct PendingChange {
    File file;
    Change change = Change::create;
  };
  /// The outstanding call: what it changes, and what had been acknowledged when it began.
  struct Call {
    const StepSpec* step = nullptr;
    TrackedDirectory* directory = nullptr;  ///< Set if the target is a directory or its replaced name.
    FileSnapshot file_before;
    DirectorySnapshot directory_before;
    std::optional<PendingChange> change;
    InodeVersions* versions = nullptr;
    InodeVersions::Write write;
    ReplacedName::Time replacement_floor = 0;
    NamePool* pool = nullptr;
    NamePool::Move move;
  };

  // job_requests.cc
  [[nodiscard]] TrackedDirectory& select_directory(std::size_t set_index);
  [[nodiscard]] File allocate_file(std::size_t set_index, NameForm form, bool is_link);
  [[nodiscard]] File select_existing_file(const StepSpec& step);
  /// Sets path_ and either file_ or call_.directory. Returns false if no suitable file exists at the moment.
  [[nodiscard]] bool select_target(const StepSpec& step);
  [[nodiscard]] AnyRequest make_request(const StepSpec& step);
  [[nodiscard]] AnyRequest make_publish(const StepSpec& step);
  [[nodiscard]] AnyRequest make_set_size();
  [[nodiscard]] AnyRequest make_rename(const StepSpec& step);
  [[nodiscard]] AnyRequest make_pool_move(const StepSpec& step);
  [[nodiscard]] AnyRequest make_pool_stat(const StepSpec& step);
  [[nodiscard]] AnyRequest make_replaced_name_stat(const StepSpec& step);
  [[nodiscard]] AnyRequest make_link(const StepSpec& step);
  void begin_change(const File& file, Change change);
  [[nodiscard]] std::uint32_t begin_write(Field field);

  // job_replies.cc
  void end_changes(Status status, TimePoint now);
  [[nodiscard]] Violation check_status(Status status) const;
  [[nodiscard]] Violation check_pool_status(Status status) const;
  [[nodiscard]] Violation check_reply(const AnyReply& reply, TimePoint start_time, CallReport& report);
  [[nodiscard]] Violation check_stat(const Attributes& attributes) const;
  [[nodiscard]] Violation check_xattr_value(std::optional<std::string_view> value) const;
  void check_page(const ListReply& page);

  const RunContext* context_;
  const ActorSpec* actor_;
  std::size_t creator_index_;
  std::size_t worker_index_;
  Random random_;

  const JobSpec* job_ = nullptr;
  std::uint64_t job_count_ = 0;
  std::size_t step_index_ = 0;
  std::optional<std::uint64_t> copy_index_;
  File file_;  ///< The target "current".
  std::vector<File> own_files_;
  std::string path_;
  Call call_;
  std::unique_ptr<ListingCheck> listing_;  ///< Set between the pages of a listing.
  std::string cursor_;
};

}  // namespace fieldlock::bench
