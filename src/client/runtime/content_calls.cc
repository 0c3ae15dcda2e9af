#include "client/content_calls.h"

#include "client/runtime/session.h"

namespace fieldlock {

/// Passes each call to the ContentCalls of the session's core, on the I/O thread.
class SessionContentCalls final : public ContentCalls {
 public:
  explicit SessionContentCalls(Client& client) : session_(*client.session_) {}

  void change_contents(InodeId inode, ContentStep step, const CallOptions& options,
                       Callback<std::uint64_t> callback) override {
    post_call(
        options, std::move(callback),
        [inode, step = std::move(step)](ContentCalls& calls, const auto& effective, auto on_result) mutable {
          calls.change_contents(inode, std::move(step), effective, std::move(on_result));
        });
  }

  void send_request(FileRequest request, const CallOptions& options, Callback<FileResult> callback) override {
    post_call(
        options, std::move(callback),
        [request = std::move(request)](ContentCalls& calls, const auto& effective, auto on_result) mutable {
          calls.send_request(std::move(request), effective, std::move(on_result));
        });
  }

  void set_recall_handler(RecallHandler handler) override {
    post_action([handler = std::move(handler)](ContentCalls& calls) mutable {
      calls.set_recall_handler(std::move(handler));
    });
  }

  void add_open_file(InodeId inode) override {
    post_action([inode](ContentCalls& calls) { calls.add_open_file(inode); });
  }

  void remove_open_file(InodeId inode) override {
    post_action([inode](ContentCalls& calls) { calls.remove_open_file(inode); });
  }

 private:
  template <class Function>
  void post_action(Function action) {
    if (!session_.is_inherited() && !session_.is_closing_on_this_thread())
      session_.post_to_content_calls(std::move(action));
  }

  template <class Value, class Start>
  void post_call(CallOptions options, Callback<Value> callback, Start start) {
    if (session_.is_inherited()) return callback(Cluster::Runtime::make_inherited_error());
    if (session_.is_closing_on_this_thread()) return session_.reject_late_call<Value>(std::move(callback));
    session_.get_principal().restrict_credentials(options.credentials);
    session_.post_to_content_calls([options = std::move(options), callback = std::move(callback),
                                    start = std::move(start)](ContentCalls& calls) mutable {
      start(calls, options, std::move(callback));
    });
  }

  Client::Session& session_;
};

std::unique_ptr<ContentCalls> make_content_calls(Client& client) {
  return std::make_unique<SessionContentCalls>(client);
}

}  // namespace fieldlock
