// No directory is missed: one that is created in a tagged directory inherits the tag, and one that was there
// before cannot be renamed until it has the tag too.

#include "server/quota/tag_walk.h"

#include <optional>
#include <utility>
#include <vector>

#include "server/namespace/mutation_planner.h"
#include "server/transaction/transaction.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_visit_count = 64;
constexpr std::uint32_t page_entry_count = 2048;

class PlannableTag : public Plannable {
 public:
  PlannableTag(InodeId directory, QuotaId quota) : directory_(directory), quota_(quota) {}

  void plan(Planner& planner) override {
    const Mutation no_mutation;
    subdirectory_count = 0;
    for (const ShardId shard : MutationPlanner{planner, no_mutation}.stop_fragments(directory_)) {
      subdirectory_count += planner.read(shard, SubdirectoryCountQuery{directory_}, 0);
      planner.add_step(shard, TagPartStep{directory_, {quota_}});
    }
  }

  std::uint64_t subdirectory_count = 0;

 private:
  InodeId directory_;
  QuotaId quota_;
};

class TagWalk {
 public:
  TagWalk(TransactionEnvironment& environment, QuotaId quota) : environment_(environment), quota_(quota) {}

  Task<> run(InodeId top, std::function<bool()> should_stop) {
    pending_visits_.push_back({top});
    while (true) {
      if (should_stop()) pending_visits_.clear();
      if (pending_visits_.empty() && visits_.get_task_count() == 0) co_return;
      if (pending_visits_.empty() || visits_.get_task_count() == max_visit_count) {
        co_await visit_ends_.wait(environment_.context.scheduler);
        continue;
      }
      Visit visit = std::move(pending_visits_.back());
      pending_visits_.pop_back();
      visits_.spawn(run_visit(std::move(visit)));
    }
  }

 private:
  struct Visit {
    InodeId directory{};
    std::optional<ListPosition> position;  ///< Of the next page. Absent until the directory is tagged.
  };

  Task<> run_visit(Visit visit) {
    co_await yield_background_work(environment_.context.scheduler);
    co_await environment_.space.state.wait_for_log_space();
    if (visit.position) {
      co_await list_subdirectories(visit.directory, std::move(*visit.position));
    } else {
      PlannableTag tag{visit.directory, quota_};
      Transaction transaction{environment_, tag, ClientId{}};
      co_await transaction.run();
      environment_.context.counters.record("quota.directory_tagged");
      // The participants keep their locks until the decision is durable.
      std::ignore = environment_.space.state.wait_for_commit(environment_.space.state.get_latest_index());
      if (tag.subdirectory_count != 0) pending_visits_.push_back({visit.directory, ListPosition{}});
    }
    visit_ends_.notify_all();
  }

  Task<> list_subdirectories(InodeId directory, ListPosition position) {
    const Router::NameAddress address{directory, position.name_hash};
    const auto call =
        environment_.router.call(address, ShardList{directory, std::move(position), page_entry_count});
    ListPage page = co_await call;
    // The subdirectories precede the next page, which bounds the memory by the depth.
    for (ListPosition& next : page.next) pending_visits_.push_back({directory, std::move(next)});
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.attributes.type == FileType::directory) pending_visits_.push_back({entry.attributes.inode});
    }
  }

  TransactionEnvironment& environment_;
  QuotaId quota_;
  std::vector<Visit> pending_visits_;
  WaitQueue visit_ends_;
  TaskScope visits_;
};

}  // namespace

Task<> tag_subtree(TransactionEnvironment& environment, InodeId directory, QuotaId quota,
                   std::function<bool()> should_stop) {
  TagWalk walk{environment, quota};
  co_await walk.run(directory, std::move(should_stop));
}

}  // namespace fieldlock
