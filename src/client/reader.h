#pragma once

#include "client/call_table.h"
#include "client/errors.h"
#include "client/path_walk.h"
#include "common/base/task.h"

namespace fieldlock::client {

/// Runs path walks and the requests that change nothing. Arguments must outlive the returned tasks.
class Reader {
 public:
  Reader(SessionContext& context, const GrantCache& cache, CallTable& calls)
      : context_(context), cache_(cache), calls_(calls) {}

  /// Runs `walk` to its end. A timeout gives Status::retry.
  Task<Status> finish_walk(PathWalk& walk, CallContext& call);
  Task<OrStatus<Binding>> find_binding(const Location& location, bool follow, CallContext& call);

  /// `request` is not a mutation.
  Task<Result<AnyReply>> run(const AnyRequest& request, CallContext& call);

 private:
  Task<Status> read_remaining_steps(PathWalk& walk, CallContext& call);
  Task<Result<AnyReply>> run_inode_read(const AnyRequest& request, CallContext& call);
  template <class Request>
  Task<Result<AnyReply>> run_query(const Request& request, CallContext& call);

  SessionContext& context_;
  const GrantCache& cache_;
  CallTable& calls_;
  ResolvedPrefix prefix_;
};

}  // namespace fieldlock::client
