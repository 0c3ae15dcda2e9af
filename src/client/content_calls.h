#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "common/protocol/file_calls.h"
#include "fieldlock/client.h"

namespace fieldlock {

using RecallHandler = std::move_only_function<void(const LeaseRecall& recall)>;

/// One session's calls on the contents of files. They fail over and resend like its other calls.
/// SessionCore::get_content_calls and make_content_calls provide them.
///
/// A Create with a FileCreation makes a new file, and a Link with `should_replace` names a nameless one. Both
/// are ordinary requests. docs/design/contents.md describes the protocol.
class ContentCalls {  // NOLINT(cppcoreguidelines-special-member-functions)
 public:
  virtual ~ContentCalls() = default;

  /// Yields the number that the step defines. Every step is idempotent, so after Status::retry or
  /// Status::unknown the caller passes the same step again, for as long as it likes.
  virtual void change_contents(InodeId inode, ContentStep step, const CallOptions& options,
                               Callback<std::uint64_t> callback) = 0;

  /// `calls.call_async(MapRead{...}, options, callback)`. A timeout yields Status::retry.
  template <class Request>
  void call_async(Request request, const CallOptions& options, Callback<typename Request::Reply> callback) {
    send_request(
        std::move(request), options, [callback = std::move(callback)](Result<FileResult> result) mutable {
          if (!result) return callback(std::unexpected(std::move(result.error())));
          auto* reply = std::get_if<typename Request::Reply>(&result->reply);
          if (reply != nullptr) return callback(std::move(*reply));
          callback(std::unexpected(Error{Status::retry, false, "the reply does not match its call"}));
        });
  }

  /// `handler` runs on the session's thread for each LeaseRecall, repetitions included, and must not block.
  /// The session itself tells the authority that the client is alive. A handler answers RecallKind::flush
  /// with a RecallAnswer, and RecallKind::release with a Publication or a ReleaseLease.
  virtual void set_recall_handler(RecallHandler handler) = 0;

  /// These count the uses of a file. The session reports the files in use, so that they outlive their last
  /// name, and stays connected while there are any, so that recalls reach it.
  virtual void add_open_file(InodeId inode) = 0;
  virtual void remove_open_file(InodeId inode) = 0;

 protected:
  friend class SessionContentCalls;
  virtual void send_request(FileRequest request, const CallOptions& options,
                            Callback<FileResult> callback) = 0;
};

/// The result is thread-safe, and runs callbacks on the I/O thread. `client` must outlive its calls. The
/// recall handler may run until `client` is destroyed.
[[nodiscard]] std::unique_ptr<ContentCalls> make_content_calls(Client& client);

}  // namespace fieldlock
