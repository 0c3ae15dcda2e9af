#include "simulation/request_generator.h"

#include <algorithm>

namespace fieldlock::simulation {
namespace {

constexpr std::size_t max_path_length = 14;
constexpr std::size_t max_handle_count = 8;

void add_path(std::vector<std::string>& paths, const std::string& path) {
  const bool is_plain = path.starts_with('/') && path.size() < max_path_length && !path.contains('.');
  if (is_plain && std::ranges::count(paths, path) == 0) paths.push_back(path);
}

bool is_within(std::string_view path, std::string_view top) {
  return path.starts_with(top) && (path.size() == top.size() || path[top.size()] == '/');
}

void move_paths(std::vector<std::string>& paths, const std::string& from, const std::string& to) {
  for (const std::string& path : std::exchange(paths, {})) {
    add_path(paths, is_within(path, from) ? to + path.substr(from.size()) : path);
  }
}

}  // namespace

RequestGenerator::RequestGenerator(std::uint64_t seed)
    : random_(seed),
      root_percent_(random_.pick({100U, 70U, 40U})),
      watched_percent_(random_.pick({2U, 5U, 25U})),
      hot_name_count_(random_.pick({4U, 16U, 48U})),
      watched_paths_{"/a/b/f", "/a/b", "/a", "/c/f", "/c/g", "/hot"} {
  add_name_factories();
  add_inode_factories();
  add_read_factories();
}

void RequestGenerator::add_factory(std::uint32_t weight, Factory factory) {
  // Leaving some operations out lets the others reach states that a full mix would keep undoing.
  weights_.push_back(weight * (factories_.empty() ? 1U : random_.pick({0U, 1U, 1U, 1U, 3U})));
  factories_.push_back(std::move(factory));
}

void RequestGenerator::add_required_factory(std::uint32_t weight, Factory factory) {
  weights_.push_back(weight);
  factories_.push_back(std::move(factory));
}

void RequestGenerator::add_name_factories() {
  add_factory(16, [this] { return Create{draw_file_path(), draw_mode()}; });
  add_factory(
      5, [this] { return Mkdir{draw_subdirectory_path(), draw_mode(), random_.pick({0U, 0U, 2U, 4U})}; });
  add_factory(1,
              [this] { return Symlink{draw_file_path(), random_.pick({"f", "../c", "/a/b", "/c/f", "g"})}; });
  add_factory(4, [this] { return Link{draw_existing_file(), draw_file_path()}; });
  add_factory(8, [this] { return Unlink{draw_existing_file()}; });
  add_factory(3, [this] { return Rmdir{draw_directory()}; });
  add_factory(12,
              [this] { return Rename{draw_existing_file(), draw_file_path(), random_.draw_percent(20)}; });
  add_factory(
      3, [this] { return Rename{draw_directory(), draw_subdirectory_path(), random_.draw_percent(20)}; });
  add_factory(3, [this] {
    return Rename{draw_existing_file(), draw_file_path(), false,
                  random_.draw_percent(70) ? RecallPolicy::fail_if_slow : RecallPolicy::recall_only};
  });
  add_factory(random_.pick({0U, 0U, 6U}), [this] {
    const auto draw_name = [&] {
      return random_.draw_percent(70) ? draw_existing_file() : draw_subdirectory_path();
    };
    return Rename{.location = draw_name(), .new_location = draw_name(), .should_exchange = true};
  });
}

void RequestGenerator::add_inode_factories() {
  add_factory(5, [this] { return Chmod{draw_inode(), draw_mode()}; });
  add_factory(2, [this] { return Chmod{draw_directory(), draw_mode()}; });
  add_factory(2, [this] {
    using Id = std::optional<std::uint32_t>;
    return Chown{draw_inode(), random_.pick<Id>({{}, 1000, 1001}), random_.pick<Id>({100, 101, 102})};
  });
  add_factory(7, [this] { return SetSize{draw_existing_file(), ++value_count_}; });
  add_factory(1, [this] {
    const TimeUpdate time{random_.pick({TimeUpdate::Kind::now, TimeUpdate::Kind::value}),
                          static_cast<std::int64_t>(++value_count_)};
    return SetTimes{draw_inode(), time, time};
  });
  add_factory(4, [this] { return draw_set_xattr(draw_inode()); });
  add_factory(1, [this] { return RemoveXattr{draw_inode(), draw_xattr_name()}; });
}

void RequestGenerator::add_read_factories() {
  add_factory(10, [this] { return Stat{draw_inode(), draw_groups(Groups::all), random_.draw_percent(80)}; });
  add_factory(4, [this] {
    return Stat{draw_file_path(), draw_groups(Groups::simple), true, random_.draw_percent(50)};
  });
  add_factory(7, [this] { return Stat{draw_directory(), Groups::dirstat}; });
  add_factory(1, [this] { return Stat{draw_directory() + "/..", Groups::link}; });
  add_factory(1, [this] { return Access{draw_inode(), random_.pick({0U, 1U, 2U, 4U})}; });
  add_factory(2, [this] { return GetXattr{draw_inode(), draw_xattr_name()}; });
  add_factory(1, [this] { return ListXattr{draw_inode()}; });
  add_factory(1, [this] { return Readlink{draw_existing_file()}; });
  add_factory(1, [this] { return Totals{draw_directory()}; });
  add_factory(1, [this] { return Locate{draw_inode()}; });
  add_factory(3, [this] {
    return List{
        draw_directory(), {}, random_.pick({2U, 5U, 1000U}), random_.pick({Groups::none, Groups::all})};
  });
}

void RequestGenerator::add_acl_factories() {
  root_percent_ = 30;
  add_required_factory(5, [this] { return SetAcl{draw_inode(), draw_acl()}; });
  add_required_factory(6, [this] { return SetAcl{draw_directory(), draw_acl()}; });
  add_required_factory(4, [this] { return SetAcl{draw_directory(), draw_acl(), AclKind::default_acl}; });
  add_required_factory(4,
                       [this] { return Create{.location = draw_file_path(), .mode = 0777, .umask = 022}; });
  add_required_factory(3, [this] { return Access{draw_inode(), random_.pick({2U, 3U, 6U})}; });
}

void RequestGenerator::add_publish_factory() {
  add_required_factory(20, [this] {
    using Id = std::optional<std::uint32_t>;
    PublishFile publish{.location = random_.draw_percent(40) ? draw_existing_file() : draw_file_path(),
                        .bytes = std::string(random_.pick({0U, 0U, 100U, 300U}), 'p'),
                        .size = ++value_count_,
                        .mode = draw_mode(),
                        .uid = random_.pick<Id>({{}, {}, {}, 1000}),
                        .gid = random_.pick<Id>({{}, {}, {}, 102}),
                        .no_replace = random_.draw_percent(30)};
    if (random_.draw_percent(20)) publish.mtime_ns = static_cast<std::int64_t>(++value_count_);
    return publish;
  });
}

void RequestGenerator::add_quota_factories() {
  has_quotas_ = true;
  add_required_factory(8, [this] { return SetSize{draw_existing_file(), random_.draw_below(200)}; });
  add_required_factory(4, [this] { return GetQuota{random_.pick_from(quota_directories_)}; });
  add_required_factory(1, [] { return ListQuotas{}; });
  const std::uint32_t change_weight = random_.pick({0U, 1U, 2U});
  add_required_factory(change_weight, [this] { return draw_quota(random_.pick_from(quota_directories_)); });
  add_required_factory(change_weight / 2,
                       [this] { return RemoveQuota{random_.pick_from(quota_directories_)}; });
}

SetQuota RequestGenerator::draw_quota(Location location) {
  return {std::move(location), random_.pick<std::uint64_t>({4, 8, 16, 30, no_quota_limit}),
          random_.pick<std::uint64_t>({150, 400, 1000, no_quota_limit})};
}

Acl RequestGenerator::draw_acl() {
  if (random_.draw_percent(20)) return {};
  // Most entries permit everything, so that most calls get past their directories.
  const auto draw_permissions = [this] { return random_.pick<std::uint8_t>({7, 7, 7, 7, 5, 3, 2, 0}); };
  return {{AclTag::owner, 7},
          {AclTag::user, draw_permissions(), random_.pick({1000U, 1001U, 1002U})},
          {AclTag::owning_group, draw_permissions()},
          {AclTag::group, draw_permissions(), random_.pick({100U, 101U, 102U})},
          {AclTag::mask, draw_permissions()},
          {AclTag::other, draw_permissions()}};
}

std::vector<AnyRequest> RequestGenerator::make_setup_requests(std::uint32_t server_count) {
  const std::uint32_t fragment_count = random_.pick({0U, 0U, 4U, 8U});
  std::vector<AnyRequest> requests{
      Chmod{"/", 0777},
      Mkdir{"/a", 0777},
      Mkdir{"/a/b", 0777},
      Mkdir{"/c", 0777},
      Mkdir{"/hot", 0777, fragment_count, std::min(fragment_count, server_count)},
      Create{"/a/b/f", 0666},
      Create{"/c/f", 0666}};
  for (const char* path : {"/hot", "/a/b", "/a", "/"}) {
    if (has_quotas_ && random_.draw_percent(60)) requests.emplace_back(draw_quota(path));
  }
  return requests;
}

Credentials RequestGenerator::draw_credentials() {
  if (random_.draw_percent(root_percent_)) return {};
  return random_.pick<Credentials>({{1000, 100, {102}}, {1001, 101, {}}});
}

AnyRequest RequestGenerator::draw_request() { return factories_[random_.pick_weighted(weights_)](); }

AnyRequest RequestGenerator::draw_cacheable_read() {
  // Some watched paths disappear; replacing them keeps inodes in the caches.
  if (!files_.empty() && random_.draw_below(300) == 0)
    random_.pick_from(watched_paths_) = random_.pick_from(files_);
  const std::string& path = random_.pick_from(watched_paths_);
  if (random_.draw_percent(15)) return GetXattr{path, draw_xattr_name()};
  return Stat{path, draw_groups(Groups::simple)};
}

AnyRequest RequestGenerator::make_polled_read() { return GetXattr{"/", "user.polled"}; }

AnyRequest RequestGenerator::draw_polled_write() {
  return SetXattr{"/", "user.polled", std::to_string(++value_count_)};
}

Rename RequestGenerator::draw_replacement() {
  const std::string source =
      random_.draw_percent(25) ? draw_file_path() : fmt::format("/hot/r{}", random_.draw_below(64));
  return {source, "/hot/n0", false,
          random_.draw_percent(25) ? RecallPolicy::fail_if_slow : RecallPolicy::wait};
}

Rename RequestGenerator::draw_publication() {
  return {fmt::format("{}/t{}", random_.pick({"/a", "/c", "/hot"}), random_.draw_below(8)), draw_file_path()};
}

Lock RequestGenerator::draw_lock() {
  return {random_.pick_from(watched_paths_), random_.pick({Groups::xattr, Groups::ownership, Groups::simple}),
          random_.draw_percent(75)};
}

AnyRequest RequestGenerator::draw_fenced_write(const Lock& lock) {
  if (has_any(lock.groups, Groups::xattr)) return draw_set_xattr(lock.location);
  return Chmod{lock.location, draw_mode()};
}

void RequestGenerator::learn(const HistoryRecord& record) {
  const std::string& path = std::visit(
      [](const auto& request) -> const std::string& { return request.location.path; }, record.request);
  const AnyRequest& request = record.request;
  const bool is_removal = std::holds_alternative<Unlink>(request) || std::holds_alternative<Rmdir>(request);
  if (record.result ? is_removal : record.result.error().status == Status::not_found) {
    std::erase(files_, path);
    std::erase(directories_, path);
  }
  if (!record.result) return;
  if (const auto* created = std::get_if<InodeReply>(&*record.result)) {
    add_path(std::holds_alternative<Mkdir>(request) ? directories_ : files_, path);
    if (std::holds_alternative<Mkdir>(request) && quota_directories_.size() < max_handle_count)
      quota_directories_.push_back(created->inode);
    if (handles_.size() < max_handle_count) handles_.emplace_back();
    (handles_.back() == InodeId{} ? handles_.back() : random_.pick_from(handles_)) = created->inode;
  } else if (const auto* link = std::get_if<Link>(&request)) {
    add_path(files_, link->new_location.path);
  } else if (const auto* rename = std::get_if<Rename>(&request);
             rename != nullptr && !rename->should_exchange) {
    move_paths(files_, path, rename->new_location.path);
    move_paths(directories_, path, rename->new_location.path);
  }
}

std::string RequestGenerator::draw_directory() {
  return directories_.empty() ? "/a" : random_.pick_from(directories_);
}

std::string RequestGenerator::draw_subdirectory_path() {
  const std::string parent = random_.draw_percent(35) ? "" : draw_directory();
  return parent + random_.pick({"/a", "/b", "/c", "/hot"});
}

std::string RequestGenerator::draw_file_path() {
  if (random_.draw_percent(45)) {
    // Every second name has the stem "n0".
    const std::uint64_t index = random_.draw_below(hot_name_count_);
    return fmt::format("/hot/{}{}", index % 2 == 0 ? "n" : "n0.tmp.", index);
  }
  const std::string parent = draw_directory();
  return parent + random_.pick({"/f", "/f", "/g", "/g", "/h", "/h", "/b"});
}

std::string RequestGenerator::draw_existing_file() {
  if (random_.draw_percent(watched_percent_)) return random_.pick_from(watched_paths_);
  return files_.empty() || random_.draw_percent(10) ? draw_file_path() : random_.pick_from(files_);
}

Location RequestGenerator::draw_inode() {
  if (!handles_.empty() && random_.draw_percent(12)) return random_.pick_from(handles_);
  return random_.draw_percent(15) ? draw_directory() : draw_existing_file();
}

Groups RequestGenerator::draw_groups(Groups allowed) {
  return random_.pick({Groups::all, Groups::ownership, Groups::link, Groups::size}) & allowed;
}

std::uint32_t RequestGenerator::draw_mode() {
  // Random group bits make most modes distinct; the other classes mostly keep their access.
  const auto group_bits = static_cast<std::uint32_t>(random_.draw_below(8)) << 3U;
  return random_.pick({0707U, 0707U, 0707U, 0707U, 0705U, 0700U, 01707U, 02707U}) | group_bits;
}

std::string RequestGenerator::draw_xattr_name() { return random_.pick({"user.x", "user.x", "user.y"}); }

SetXattr RequestGenerator::draw_set_xattr(Location location) {
  using enum XattrCondition;
  return {std::move(location), draw_xattr_name(), std::to_string(++value_count_),
          random_.pick({any, any, any, create, replace})};
}

}  // namespace fieldlock::simulation
