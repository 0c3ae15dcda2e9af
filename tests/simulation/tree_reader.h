#pragma once

#include <set>

#include "simulation/client_process.h"

namespace fieldlock::simulation {

/// Reads the listing, statistics and totals of every directory, which is the input of the checker's audit.
class TreeReader {
 public:
  explicit TreeReader(ClientProcess& client) : client_(client) {}

  void start();
  [[nodiscard]] bool is_finished() const { return open_call_count_ == 0; }
  [[nodiscard]] bool has_failed_call() const { return has_failed_call_; }

 private:
  void read_directory(const Location& location);
  void read_page(InodeId directory, std::string cursor);
  /// Follows all listings, which tell the checker the shape of the tree.
  void read_statistics();
  void execute(AnyRequest request, std::move_only_function<void(const AnyReply&)> on_reply);

  ClientProcess& client_;
  std::set<InodeId> visited_directories_;
  std::size_t open_call_count_ = 0;
  bool has_failed_call_ = false;
};

}  // namespace fieldlock::simulation
