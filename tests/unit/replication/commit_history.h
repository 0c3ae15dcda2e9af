#pragma once

#include <map>
#include <string>

#include "common/base/clock.h"
#include "common/base/ids.h"

namespace fieldlock {

using ShardContents = std::map<std::string, std::string, std::less<>>;

/// What the leaders of one shard have reported. A report that breaks a guarantee fails the current test.
/// Every entry inserts one key, which encodes its index. Times are on the simulation's clock.
class CommitHistory {
 public:
  void record_acquisition(Term term, const ShardContents& contents, TimePoint predecessor_contact_bound);
  void record_commit(Term term, const std::string& key, const std::string& value);
  void record_contact(Term term, TimePoint quorum_contact_time);

  [[nodiscard]] Term get_latest_term() const { return terms_.empty() ? Term{} : terms_.rbegin()->first; }
  [[nodiscard]] std::size_t get_acquisition_count() const { return terms_.size(); }
  [[nodiscard]] ShardContents get_contents() const;

 private:
  struct Commit {
    Term term{};  ///< The lowest term whose leader reported it.
    std::string value;
  };

  struct Leadership {
    TimePoint predecessor_contact_bound;
    TimePoint quorum_contact_time = TimePoint::min();
    std::map<std::string, std::string, std::less<>> initial_contents;
  };

  std::map<std::string, Commit> commits_;
  std::map<Term, Leadership> terms_;
};

}  // namespace fieldlock
