#pragma once

#include <deque>
#include <set>

#include "common/json/call_json.h"
#include "simulation/world.h"

namespace fieldlock::simulation {

/// Draws requests over few names, so that they conflict. Each seed has its own mix of operations. Earlier
/// results steer it toward paths that exist.
class RequestGenerator {
 public:
  explicit RequestGenerator(std::uint64_t seed);

  /// Adds requests that set ACLs, and creates with a umask, to those of draw_request.
  void add_acl_factories();
  /// Adds PublishFile, which needs a content store.
  void add_publish_factory();
  /// Adds requests on quotas to those of draw_request and make_setup_requests.
  void add_quota_factories();

  /// Returns the requests that build the initial tree, to be sent in order by root.
  [[nodiscard]] std::vector<AnyRequest> make_setup_requests(std::uint32_t server_count);

  [[nodiscard]] Credentials draw_credentials();
  [[nodiscard]] AnyRequest draw_request();
  /// Returns a read of one of the few paths that clients keep in their caches.
  [[nodiscard]] AnyRequest draw_cacheable_read();
  /// These two address an xattr of the root directory that no other request writes.
  [[nodiscard]] static AnyRequest make_polled_read();
  [[nodiscard]] AnyRequest draw_polled_write();
  /// Returns a rename onto a name that is the same at each call.
  [[nodiscard]] Rename draw_replacement();
  /// Returns a rename from a temporary name to one that other requests use too.
  [[nodiscard]] Rename draw_publication();
  [[nodiscard]] Lock draw_lock();
  /// Returns a write to a group that `lock` covers.
  [[nodiscard]] AnyRequest draw_fenced_write(const Lock& lock);

  void learn(const HistoryRecord& record);

 private:
  using Factory = std::function<AnyRequest()>;

  void add_name_factories();
  void add_inode_factories();
  void add_read_factories();
  void add_factory(std::uint32_t weight, Factory factory);
  void add_required_factory(std::uint32_t weight, Factory factory);

  std::string draw_directory();
  std::string draw_subdirectory_path();
  std::string draw_file_path();
  std::string draw_existing_file();
  Location draw_inode();
  Groups draw_groups(Groups allowed);
  std::uint32_t draw_mode();
  Acl draw_acl();
  SetQuota draw_quota(Location location);
  std::string draw_xattr_name();
  SetXattr draw_set_xattr(Location location);

  Random random_;
  std::uint32_t root_percent_;
  std::uint32_t watched_percent_;
  std::uint32_t hot_name_count_;
  std::uint64_t value_count_ = 0;
  std::vector<Factory> factories_;
  std::vector<std::uint32_t> weights_;
  std::vector<std::string> directories_;
  std::vector<std::string> files_;
  std::vector<std::string> watched_paths_;
  std::vector<InodeId> handles_;
  bool has_quotas_ = false;
  /// The history checker needs to know the directory of each change of a quota, so those use handles.
  std::vector<InodeId> quota_directories_{root_inode};
};

}  // namespace fieldlock::simulation
