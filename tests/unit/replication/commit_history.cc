#include "unit/replication/commit_history.h"

#include <gtest/gtest.h>

namespace fieldlock {

void CommitHistory::record_acquisition(Term term, const ShardContents& contents,
                                       TimePoint predecessor_contact_bound) {
  const bool is_new_term =
      terms_.emplace(term, Leadership{predecessor_contact_bound, TimePoint::min(), contents}).second;
  EXPECT_TRUE(is_new_term) << "term " << std::to_underlying(term) << " was acquired twice";
  for (const auto& [key, commit] : commits_)
    ASSERT_TRUE(commit.term > term || contents.contains(key)) << "committed key " << key << " was lost";
  for (const auto& [key, value] : contents) record_commit(term, key, value);
  for (auto earlier = terms_.begin(); earlier->first < term; ++earlier)
    EXPECT_LE(earlier->second.quorum_contact_time, predecessor_contact_bound);
}

void CommitHistory::record_commit(Term term, const std::string& key, const std::string& value) {
  Commit& commit = commits_.try_emplace(key, Commit{term, value}).first->second;
  EXPECT_EQ(commit.value, value) << "two entries were committed with key " << key;
  commit.term = std::min(commit.term, term);
  for (auto later = terms_.upper_bound(term); later != terms_.end(); ++later)
    EXPECT_TRUE(later->second.initial_contents.contains(key)) << "a later leader lacks committed key " << key;
}

void CommitHistory::record_contact(Term term, TimePoint quorum_contact_time) {
  terms_.at(term).quorum_contact_time = quorum_contact_time;
  for (auto later = terms_.upper_bound(term); later != terms_.end(); ++later)
    EXPECT_LE(quorum_contact_time, later->second.predecessor_contact_bound);
}

ShardContents CommitHistory::get_contents() const {
  ShardContents contents;
  for (const auto& [key, commit] : commits_) contents.emplace(key, commit.value);
  return contents;
}

}  // namespace fieldlock
