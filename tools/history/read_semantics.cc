// Operations that change nothing.

#include <fmt/format.h>

#include "common/protocol/permissions.h"
#include "history/path_walk.h"
#include "history/semantics.h"

namespace fieldlock::history {
namespace {

template <class Request>
const Request::Reply& get_reply(const Execution& execution, const Request& /*request*/) {
  return std::get<typename Request::Reply>(*execution.get_input().call.reply);
}

/// Verifies the values of one group of counters, which have `names`.
bool verify_counters(Execution& execution, const ChangeLog& changes, std::span<const char* const> names,
                     std::span<const std::int64_t> values, std::span<const Range> bounds) {
  std::string& detail = execution.get_trace().detail;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (bounds[index].low <= values[index] && values[index] <= bounds[index].high) continue;
    detail = fmt::format("{} from {} to {}, not {}", names[index], bounds[index].low, bounds[index].high,
                         values[index]);
    return false;
  }
  if (changes.may_return(values, bounds, execution.get_start())) return true;
  detail = fmt::format("{} that some order of the concurrent changes gives, not {}",
                       fmt::join(names.first(values.size()), ", "), fmt::join(values, ", "));
  return false;
}

bool verify_statistics(Execution& execution, InodeId directory, const DirstatGroup& seen) {
  const DirectoryModel& model = execution.get_model().get_directory(directory);
  Trace& trace = execution.get_trace();
  trace.counted = trace.last_check = Check::direct_statistics;
  if (model.has_untracked_bytes) trace.undecided = Check::direct_statistics;
  constexpr std::array names{"file_count", "subdirectory_count", "byte_count"};
  const std::array values{static_cast<std::int64_t>(seen.file_count),
                          static_cast<std::int64_t>(seen.subdirectory_count),
                          static_cast<std::int64_t>(seen.byte_count)};
  std::array<Range, statistic_count> bounds;
  std::ranges::transform(model.statistics, bounds.begin(), [&](const CounterBounds& counter) {
    return counter.get_bounds(execution.get_start());
  });
  return verify_counters(execution, model.changes, names,
                         std::span{values}.first(statistic_count - (model.has_untracked_bytes ? 1 : 0)),
                         bounds);
}

bool verify_link_count(Execution& execution, InodeId inode, std::uint32_t link_count) {
  if (execution.get_type(inode) == FileType::directory) return true;
  const LinkCountModel& model = execution.get_model().get_link_count(inode);
  execution.get_trace().last_check = Check::field_group;
  return verify_counters(execution, model.changes, std::array{"link_count"},
                         std::array{std::int64_t{link_count}},
                         std::array{model.bounds.get_bounds(execution.get_start()) + Range{1, 1}});
}

/// The count must include each name that is certainly present, and no name that is certainly absent.
bool verify_xattr_count(Execution& execution, InodeId inode, std::uint64_t count) {
  Range bounds;
  for (const std::string_view name : execution.get_model().get_inode(inode).xattr_names) {
    Range presence{1, 0};
    execution.verify<XattrValue>({inode, Field::xattr, name}, Check::field_group, execution.get_start(),
                                 [&](const XattrValue& value) {
                                   presence = presence.unite(value ? Range{1, 1} : Range{});
                                   return true;
                                 });
    bounds = bounds + presence;
  }
  if (bounds.contains(count)) return true;
  execution.get_trace().last_check = Check::field_group;
  execution.get_trace().detail =
      fmt::format("xattr_count from {} to {}, not {}", bounds.low, bounds.high, count);
  return false;
}

/// Each value must be one that the file had while it was tracked, or that a mutation may have given it since.
bool verify_untracked_attributes(Execution& execution, const Attributes& seen) {
  Model& model = execution.get_model();
  // Without a reply to its creation, the file has no registers under this number.
  if (model.get_register({seen.inode, Field::ownership}).get_live_count() == 0) return true;
  const auto is_possible = [&]<class Stored>(Field field, std::type_identity<Stored>, auto projection,
                                             const auto& written_values, auto value) {
    bool is_found = written_values.contains(value);
    model.get_register({seen.inode, field}).visit_candidates(min_time, [&](const Version& version) {
      is_found = is_found || std::invoke(projection, std::get<Stored>(version.value)) == value;
    });
    return is_found;
  };
  const UntrackedWrites& writes = model.get_untracked_writes();
  constexpr std::type_identity<Ownership> ownership;
  const bool has_possible_ownership =
      !seen.ownership ||
      (is_possible(Field::ownership, ownership, &Ownership::uid, writes.uids, seen.ownership->uid) &&
       is_possible(Field::ownership, ownership, &Ownership::gid, writes.gids, seen.ownership->gid) &&
       is_possible(Field::ownership, ownership, &Ownership::mode, writes.modes,
                   get_tracked_mode(seen.ownership->mode, seen.type)));
  if (has_possible_ownership && (!seen.size || is_possible(Field::size, std::type_identity<std::uint64_t>{},
                                                           std::identity{}, writes.sizes, seen.size->size))) {
    return true;
  }
  execution.get_trace().last_check = Check::field_group;
  execution.get_trace().detail =
      fmt::format("attributes that some call gave to inode {}", std::to_underlying(seen.inode));
  return false;
}

bool verify_attributes(Execution& execution, InodeId inode, const Attributes& seen) {
  if (inode == any_file) {
    execution.get_trace().undecided = Check::field_group;
    return verify_untracked_attributes(execution, seen);
  }
  const auto verify = [&]<class Stored>(Field field, std::type_identity<Stored>, auto predicate) {
    return execution.verify<Stored>({inode, field}, Check::field_group, execution.get_start(), predicate);
  };
  const bool has_links = !execution.get_model().has_untracked_links(inode);
  if (seen.link && !has_links) execution.get_trace().undecided = Check::field_group;
  const auto matches_ownership = [&](const Ownership& ownership) {
    return ownership == execution.get_model().to_ownership(*seen.ownership, seen.type);
  };
  const auto matches_links = [&](const Links& links) {  // The reply of `batch` has no parent.
    const bool has_parent = !links.empty() && seen.link->parent != InodeId{};
    const Attributes parent{seen.link->parent, FileType::directory};
    return links.size() == seen.link->link_count &&
           (!has_parent || execution.get_model().matches_inode(links.front().directory, parent));
  };
  const auto matches_size = [&](std::uint64_t size) { return size == seen.size->size; };
  const auto matches_mtime = [&](Mtime mtime) { return !mtime || *mtime == seen.size->mtime_ns; };
  return (!seen.ownership || verify(Field::ownership, std::type_identity<Ownership>{}, matches_ownership)) &&
         (!seen.link || !has_links || verify(Field::links, std::type_identity<Links>{}, matches_links)) &&
         (!seen.link || verify_link_count(execution, inode, seen.link->link_count)) &&
         (!seen.size || (verify(Field::size, std::type_identity<std::uint64_t>{}, matches_size) &&
                         verify(Field::mtime, std::type_identity<Mtime>{}, matches_mtime))) &&
         (!seen.xattr || verify_xattr_count(execution, inode, seen.xattr->xattr_count)) &&
         (!seen.dirstat || verify_statistics(execution, inode, *seen.dirstat));
}

bool verify_entry(Execution& execution, InodeId directory, const DirectoryEntry& entry) {
  Model& model = execution.get_model();
  const auto matches = [&](InodeId inode) { return model.matches_inode(inode, entry.attributes); };
  if (!execution.verify<InodeId>({directory, Field::name, entry.name}, Check::listing, execution.get_start(),
                                 matches)) {
    return false;
  }
  std::optional<InodeId> inode = model.find_inode(entry.attributes.inode);
  // The name identifies an inode whose creation had no reply.
  if (const auto& versions = execution.get_trace().observations.back().versions;
      !inode && versions.size() == 1)
    inode = model.normalize(std::get<InodeId>(versions.front()->value));
  return entry.attributes.get_groups() == Groups::none || !inode ||
         verify_attributes(execution, *inode, entry.attributes);
}

/// Verifies that every name that is repeated, or missing at the end, was absent at some time.
bool verify_coverage(Execution& execution, InodeId directory, const Traversal& earlier,
                     const ListReply& reply) {
  const auto verify_absence = [&](std::string_view name) {
    return execution.verify<InodeId>({directory, Field::name, name}, Check::listing, earlier.start,
                                     [](InodeId inode) { return inode == InodeId{}; });
  };
  absl::flat_hash_set<std::string_view> names;
  for (const DirectoryEntry& entry : reply.entries) {
    const bool is_repeated = !names.insert(entry.name).second || earlier.names.contains(entry.name);
    if (is_repeated && !verify_absence(entry.name)) return false;
  }
  if (reply.cursor) return true;
  return std::ranges::all_of(
      execution.get_model().get_directory(directory).names, [&](const Register* entry) {
        const std::string_view name = entry->get_key().name;
        return names.contains(name) || earlier.names.contains(name) || verify_absence(name);
      });
}

std::optional<InodeId> resolve_directory(Execution& execution, const Location& location) {
  const std::optional<InodeId> inode = resolve_inode(execution, location, true);
  const bool is_directory =
      inode &&
      execution.require_strictly(execution.get_type(*inode) == FileType::directory, Status::not_directory);
  return is_directory ? inode : std::nullopt;
}

void administer_quotas(Execution& execution, const Location& location) {
  if (execution.require(is_root(execution.get_credentials()), Status::not_permitted) &&
      resolve_directory(execution, location))
    execution.succeed();
}

struct SubtreeBounds {
  std::array<Range, statistic_count> sums{};
  bool is_quiet = true;
  bool has_known_shape = true;
  bool has_untracked_bytes = false;
};

/// Returns the directory that `name` holds, or zero. Notes in `bounds` if that is recent or uncertain.
InodeId find_child_directory(const Model& model, const Register& name, Time quiet_start, Time start,
                             SubtreeBounds& bounds) {
  std::optional<InodeId> child;
  name.visit_candidates(start, [&](const Version& version) {
    InodeId inode = std::get<InodeId>(version.value);
    if (inode != InodeId{} && model.get_inode(inode).type != FileType::directory) inode = {};
    // Replacing an empty directory changes the subtree and no count of its parent.
    if (inode != InodeId{} && version.first_end >= quiet_start) bounds.is_quiet = false;
    if (child && *child != inode) bounds.has_known_shape = false;
    child = inode;
  });
  return child.value_or(InodeId{});
}

SubtreeBounds sum_subtree(Model& model, InodeId top, Time quiet_start, Time start) {
  SubtreeBounds result;
  absl::flat_hash_set<InodeId> visited{top};
  for (std::vector<InodeId> pending{top}; !pending.empty() && result.is_quiet;) {
    const InodeId inode = pending.back();
    pending.pop_back();
    const DirectoryModel& directory = model.get_directory(inode);
    result.has_untracked_bytes = result.has_untracked_bytes || directory.has_untracked_bytes;
    for (std::size_t index = 0; index < statistic_count; ++index) {
      result.is_quiet = result.is_quiet && directory.statistics.at(index).is_quiet_since(quiet_start);
      result.sums.at(index) = result.sums.at(index) + directory.statistics.at(index).get_bounds(start);
    }
    if (!result.is_quiet) break;
    for (const Register* name : directory.subdirectory_names) {
      const InodeId child = find_child_directory(model, *name, quiet_start, start, result);
      if (child != InodeId{} && visited.insert(child).second) pending.push_back(child);
    }
  }
  return result;
}

bool verify_totals(Execution& execution, InodeId directory, const RecursiveTotals& totals) {
  const CheckOptions& options = execution.get_input().options;
  const Time quiet_start = execution.get_start() - options.quiet_duration_ns;
  if (quiet_start < options.recovery_time_ns) return true;
  const SubtreeBounds bounds =
      sum_subtree(execution.get_model(), directory, quiet_start, execution.get_start());
  if (!bounds.is_quiet) return true;
  Trace& trace = execution.get_trace();
  if (!bounds.has_known_shape || bounds.has_untracked_bytes) trace.undecided = Check::recursive_totals;
  if (!bounds.has_known_shape) return true;
  trace.counted = trace.last_check = Check::recursive_totals;
  const auto& [files, children, bytes] = bounds.sums;
  trace.detail = fmt::format("totals {}, {}, {}, not {}, {}, {}", files.low, children.low, bytes.low,
                             totals.file_count, totals.subdirectory_count, totals.byte_count);
  return files.contains(totals.file_count) && children.contains(totals.subdirectory_count) &&
         (bounds.has_untracked_bytes || bytes.contains(totals.byte_count));
}

}  // namespace

void execute(Execution& execution, const Stat& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, request.follow);
  if (!inode || !execution.expects_success()) return;
  const Attributes& seen = get_reply(execution, request).attributes;
  if ((request.groups & get_applicable_groups(seen.type)) - seen.get_groups() != Groups::none) {
    execution.get_trace().last_check = Check::field_group;
    execution.get_trace().detail = "every requested group in the reply";
    return;
  }
  if (execution.get_model().matches_inode(*inode, seen) && verify_attributes(execution, *inode, seen)) {
    execution.succeed();
  }
}

void execute(Execution& execution, const Access& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, true);
  if (!inode) return;
  const auto evaluate = [&](const Ownership& ownership) {
    return has_access(execution.get_credentials(), execution.get_type(*inode), to_group(ownership),
                      request.mask);
  };
  const bool is_allowed = *inode == any_file
                              ? execution.guess(Check::permission)
                              : execution.observe<Ownership>({*inode, Field::ownership}, Check::permission,
                                                             false, evaluate) == true;
  if (execution.require(is_allowed, Status::access_denied)) execution.succeed();
}

void execute(Execution& execution, const GetXattr& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, true);
  if (!inode || !require_xattr_access(execution, *inode, request.name, read_access)) return;
  if (!execution.expects_success() && execution.get_input().status != Status::no_data) return;
  const XattrValue seen =
      execution.expects_success() ? XattrValue{get_reply(execution, request).value} : std::nullopt;
  if (*inode == any_file) execution.get_trace().undecided = Check::field_group;
  execution.get_trace().is_explained =
      *inode == any_file ||
      execution.verify<XattrValue>({*inode, Field::xattr, request.name}, Check::field_group,
                                   execution.get_start(),
                                   [&](const XattrValue& value) { return value == seen; });
}

void execute(Execution& execution, const ListXattr& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, true);
  if (!inode || !execution.expects_success()) return;
  if (*inode == any_file) {
    execution.get_trace().undecided = Check::field_group;
    return execution.succeed();
  }
  const std::vector<std::string>& seen = get_reply(execution, request).names;
  for (const std::string& name : seen)
    std::ignore = execution.get_model().get_register({*inode, Field::xattr, name});
  for (const std::string_view name : execution.get_model().get_inode(*inode).xattr_names) {
    const bool is_seen = std::ranges::count(seen, name) != 0;
    if (!is_xattr_listed(execution.get_credentials(), name)) {
      if (!is_seen) continue;
      execution.get_trace().last_check = Check::permission;
      execution.get_trace().detail = fmt::format("{:?} to be hidden", name);
      return;
    }
    if (!execution.verify<XattrValue>(
            {*inode, Field::xattr, name}, Check::field_group, execution.get_start(),
            [&](const XattrValue& value) { return value.has_value() == is_seen; })) {
      return;
    }
  }
  execution.succeed();
}

void execute(Execution& execution, const Readlink& request) {
  const std::optional<InodeId> inode = resolve_inode(execution, request.location, false);
  if (inode && execution.require(execution.get_type(*inode) == FileType::symlink, Status::invalid_argument) &&
      execution.expects_success() &&
      execution.get_model().get_inode(*inode).link_target == get_reply(execution, request).target) {
    execution.succeed();
  }
}

void execute(Execution& execution, const SetQuota& request) {
  administer_quotas(execution, request.location);
}

void execute(Execution& execution, const RemoveQuota& request) {
  administer_quotas(execution, request.location);
}

void execute(Execution& execution, const ListQuotas& request) {
  administer_quotas(execution, request.location);
}

void execute(Execution& execution, const GetQuota& request) {
  if (resolve_inode(execution, request.location, true)) execution.succeed();
}

void execute(Execution& execution, const GetUsage& request) {
  if (resolve_directory(execution, request.location)) execution.succeed();
}

void execute(Execution& execution, const Locate& request) {
  if (resolve_inode(execution, request.location, true)) execution.succeed();
}

void execute(Execution& execution, const Wait& request) {
  if (resolve_inode(execution, request.location, request.follow)) execution.succeed();
}

void execute(Execution& execution, const List& request) {
  const std::optional<InodeId> directory = resolve_directory(execution, request.location);
  const std::uint32_t mask = request.groups == Groups::none ? read_access : read_access | execute_access;
  if (!directory || !execution.require(execution.has_permission(*directory, mask), Status::access_denied) ||
      !execution.expects_success()) {
    return;
  }
  const ListReply& reply = get_reply(execution, request);
  for (const DirectoryEntry& entry : reply.entries) {
    if (!verify_entry(execution, *directory, entry)) return;
  }
  const Traversal first_page{*directory, execution.get_start()};
  const Traversal* earlier = request.cursor.empty() ? &first_page : execution.get_input().traversal;
  const bool is_continuous = earlier != nullptr && earlier->directory == *directory;
  if (!is_continuous || verify_coverage(execution, *directory, *earlier, reply)) execution.succeed();
}

void execute(Execution& execution, const Totals& request) {
  const std::optional<InodeId> directory = resolve_directory(execution, request.location);
  if (directory && execution.expects_success() &&
      verify_totals(execution, *directory, get_reply(execution, request).totals)) {
    execution.succeed();
  }
}

}  // namespace fieldlock::history
