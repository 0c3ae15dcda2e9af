// Histories that are correct by construction: a sequential run whose calls are widened to overlap.

#include <fmt/format.h>

#include <map>
#include <random>

#include "unit/history/history_builder.h"

namespace fieldlock::history {
namespace {

/// Runs calls on the files of /d, one per time unit, and records each with a random interval around its time.
class WidenedRun {
 public:
  WidenedRun(std::uint64_t seed, std::int64_t concurrency) : random_(seed), concurrency_(concurrency) {
    files_["/d/f"] = {file_inode};
    time_ = concurrency;
  }

  void create_file(const std::string& path) {
    if (files_.contains(path)) return add(Create{path}, make_error(Status::exists));
    files_[path] = {InodeId{++inode_count_}};
    add(Create{path}, InodeReply{files_[path].inode});
  }

  void set_size(const std::string& path) {
    const auto size = static_cast<std::uint64_t>(time_);
    if (!files_.contains(path)) return add(SetSize{path, size}, make_error(Status::not_found));
    byte_count_ += size - std::exchange(files_[path].size, size);
    add(SetSize{path, size}, EmptyReply{});
  }

  void rename_file(const std::string& from, const std::string& to) {
    auto source = files_.extract(from);
    if (source.empty()) return add(Rename{from, to}, make_error(Status::not_found));
    byte_count_ -= std::exchange(files_[to], source.mapped()).size;
    add(Rename{from, to}, EmptyReply{});
  }

  void stat_file(const std::string& path) {
    if (!files_.contains(path)) return add(Stat{path}, make_error(Status::not_found));
    add(Stat{path}, StatReply{{.inode = files_[path].inode, .size = SizeGroup{files_[path].size}}});
  }

  void stat_directory(std::uint64_t error = 0) {
    add(Stat{"/d"}, make_dirstat(files_.size() + error, byte_count_));
  }

  /// Lets every earlier call end before the next one starts.
  void drain() { time_ += 2 * concurrency_ + 1; }
  std::string draw_path(std::uint64_t name_count) { return fmt::format("/d/n{}", random_() % name_count); }
  [[nodiscard]] const HistoryBuilder& get_history() const { return history_; }

 private:
  struct File {
    InodeId inode{};
    std::uint64_t size = 0;
  };

  void add(AnyRequest request, Result<AnyReply> result) {
    ++time_;
    const std::int64_t start = time_ - static_cast<std::int64_t>(random_() % concurrency_);
    const std::int64_t end = time_ + static_cast<std::int64_t>(random_() % concurrency_);
    history_.add(start, end, std::move(request), std::move(result));
  }

  std::mt19937_64 random_;
  std::int64_t concurrency_;
  std::int64_t time_ = 0;
  std::uint64_t inode_count_ = 100;
  std::uint64_t byte_count_ = 0;
  std::map<std::string, File> files_;
  HistoryBuilder history_;
};

TEST(LargeHistory, HotDirectoryIsDecided) {
  WidenedRun run{1, 500};
  for (int job = 0; job < 40'000; ++job) {
    const std::string path = fmt::format("/d/n{}", job);
    const std::string first_path = job % 2 == 0 ? path : path + ".tmp";
    run.create_file(first_path);
    run.set_size(first_path);
    if (first_path != path) run.rename_file(first_path, path);
    run.stat_file(run.draw_path(job + 1));
    run.stat_file(run.draw_path(4));
    if (job % 100 == 0) run.set_size(run.draw_path(4));
    if (job % 100 == 0) run.stat_directory();
  }
  EXPECT_TRUE(run.get_history().passes(Check::direct_statistics));
  run.drain();
  run.stat_directory(1);
  EXPECT_TRUE(run.get_history().violates(Check::direct_statistics));
}

WidenedRun run_renames(std::uint64_t seed, std::int64_t concurrency, std::uint64_t name_count,
                       int round_count) {
  WidenedRun run{seed, concurrency};
  for (int round = 0; round < round_count; ++round) {
    run.create_file(run.draw_path(name_count));
    for (int count = 0; count < 3; ++count) {
      const std::string from = run.draw_path(name_count);
      run.rename_file(from, run.draw_path(name_count));
    }
    run.set_size(run.draw_path(name_count));
    run.stat_file(run.draw_path(name_count));
    run.stat_directory();
  }
  return run;
}

TEST(LargeHistory, ConflictingRenamesRaiseNoFalseAlarm) {
  for (std::uint64_t seed = 0; seed < 72; ++seed) {
    const Report report =
        run_renames(seed, 2 + static_cast<std::int64_t>(seed % 12), 4, 40).get_history().check();
    ASSERT_NE(report.get_verdict(), Verdict::violated) << "seed " << seed << '\n' << format_report(report);
  }
}

TEST(LargeHistory, LinksInEveryPossibleOrderAreDecided) {
  HistoryBuilder history;
  for (int index = 0; index < 6; ++index) history.add(1, 2, Link{"/d/f", fmt::format("/d/link{}", index)});
  EXPECT_TRUE(history.with(3, 4, Stat{"/d/f"}, make_link_stat(7)).passes(Check::field_group));
  EXPECT_TRUE(history.with(3, 4, Stat{"/d/f"}, make_link_stat(6)).violates(Check::field_group));
}

TEST(LargeHistory, AnUnknownMutationFollowsEachValueOfAName) {
  HistoryBuilder history;
  history.add(1, 2, Chmod{"/d/g", 0600}, make_error(Status::unknown));
  history.add(3, 4, Rename{"/d/f", "/d/g"});
  history.add(5, 6, Unlink{"/d/g"});
  history.add(7, 8, Create{"/d/g", 0666}, InodeReply{other_inode});
  const auto make_mode_stat = [](std::uint16_t mode) {
    return StatReply{{.inode = other_inode, .ownership = OwnershipGroup{.mode = mode}}};
  };
  EXPECT_EQ(history.with(9, 10, Stat{"/d/g"}, make_mode_stat(0600)).check().get_verdict(), Verdict::passed);
  EXPECT_EQ(history.with(9, 10, Stat{"/d/g"}, make_mode_stat(0640)).check().get_verdict(), Verdict::violated);
}

TEST(LargeHistory, RenameStormStillChecksNamesAndCounts) {
  const Report report = run_renames(1, 500, 100, 1000).get_history().check();
  EXPECT_EQ(report.get_verdict(), Verdict::undecided) << format_report(report);
  EXPECT_EQ(report.get_counts(Check::name).undecided_count, 0);
  EXPECT_EQ(report.get_counts(Check::direct_statistics).case_count, 1000);
}

}  // namespace
}  // namespace fieldlock::history
