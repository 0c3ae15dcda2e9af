#pragma once

#include <absl/container/btree_map.h>

#include "client/call_table.h"
#include "client/content_calls.h"
#include "common/base/task.h"

namespace fieldlock::client {

/// The ContentCalls of a SessionCore.
class ContentClient final : public ContentCalls {
 public:
  /// Runs a mutation of an inode as a call of the session.
  using MutationRunner = std::function<void(InodeId, Operation, const CallOptions&, Callback<AnyReply>)>;

  /// Returns the error of a call that has ended without a result.
  using FailureDescriber = std::function<Error(const CallContext&)>;

  ContentClient(SessionContext& context, CallTable& calls, MutationRunner run_mutation,
                FailureDescriber describe_failure);

  void change_contents(InodeId inode, ContentStep step, const CallOptions& options,
                       Callback<std::uint64_t> callback) override;
  void send_request(FileRequest request, const CallOptions& options, Callback<FileResult> callback) override;
  void set_recall_handler(RecallHandler handler) override;
  void add_open_file(InodeId inode) override;
  void remove_open_file(InodeId inode) override;

  /// Reports at once, including the files that were just opened.
  void report_all_open_files();
  /// Ends the reports and recalls. Later calls fail at once.
  void close();

 private:
  struct OpenFile {
    std::size_t use_count = 0;
    bool is_new = true;  ///< No report has been due since it was opened.
  };

  Task<> run_request(FileRequest request, CallOptions options, Callback<FileResult> callback);
  void handle_recall(const LeaseRecall& recall);
  void start_reports();
  void report_open_files();

  SessionContext& context_;
  CallTable& calls_;
  MutationRunner run_mutation_;
  FailureDescriber describe_failure_;
  RecallHandler recall_handler_;
  absl::btree_map<InodeId, OpenFile> open_files_;
  Duration report_interval_{};  ///< Zero until a StoreDescription has arrived.
  Timer report_timer_;
  bool is_closed_ = false;
  TaskScope tasks_;
};

}  // namespace fieldlock::client
