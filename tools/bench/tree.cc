#include "bench/tree.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>

namespace fieldlock::bench {
namespace {

Mkdir make_mkdir(const std::string& path, const DirectorySpec& spec, std::uint32_t server_count) {
  return {path, encode_mode(FileType::directory, 0), spec.fragment_count,
          std::min(spec.server_count, server_count)};
}

std::string get_copy_path(const std::string& parent_path, std::uint64_t index) {
  return fmt::format("{}/output_{:05}", parent_path, index);
}

std::vector<std::string> create_copies(const DirectorySpec& spec, const std::string& parent_path,
                                       Session& session, std::uint32_t server_count, TreeLayout::Set& set) {
  std::vector<std::string> paths(spec.copy_count);
  run_in_parallel(paths.size(), [&](std::size_t index) {
    paths[index] = get_copy_path(parent_path, index);
    session.call(make_mkdir(paths[index], spec, server_count));
  });
  set.descendant_count += paths.size();
  return paths;
}

/// Every level has the same mean fan-out.
std::vector<std::string> create_tree(const DirectorySpec& spec, Session& session, std::uint32_t server_count,
                                     TreeLayout::Set& set) {
  std::vector<std::string> parent_paths{set.ancestor_path};
  for (std::uint32_t depth = 3; depth <= spec.depth; ++depth) {
    std::vector<std::string> paths(std::lround(std::pow(spec.copy_count, (depth - 2.0) / (spec.depth - 2))));
    run_in_parallel(paths.size(), [&](std::size_t index) {
      paths[index] = get_copy_path(parent_paths[index % parent_paths.size()], index);
      session.call(depth == spec.depth ? make_mkdir(paths[index], spec, server_count) : Mkdir{paths[index]});
    });
    set.descendant_count += paths.size();
    parent_paths = std::move(paths);
  }
  return parent_paths;
}

// A client cannot choose a directory's server, so this creates candidates and asks where they are.
std::vector<std::string> create_placed_copies(const DirectorySpec& spec, const std::string& parent_path,
                                              Session& session, std::uint32_t server_count,
                                              TreeLayout::Set& set) {
  const std::uint64_t max_candidate_count = std::uint64_t{server_count} * (spec.copy_count + 32);
  std::multimap<std::uint32_t, std::string> candidates;
  std::uint64_t candidate_count = 0;
  std::vector<std::string> paths;
  while (paths.size() < spec.copy_count) {
    const std::uint32_t server = spec.server_ids[paths.size() % spec.server_ids.size()] % server_count;
    if (auto candidate = candidates.extract(server)) {
      paths.push_back(std::move(candidate.mapped()));
      continue;
    }
    if (candidate_count == max_candidate_count) {
      throw RunError{fmt::format("none of {} new directories for {:?} is on server {}; is that server up?",
                                 candidate_count, spec.name, server)};
    }
    const std::string path = get_copy_path(parent_path, candidate_count++);
    session.call(make_mkdir(path, spec, server_count));
    candidates.emplace(session.call(Locate{path}).server, path);
  }
  set.descendant_count += candidate_count;
  return paths;
}

/// Returns whether a job both removes names and uses the directory.
bool has_unlinks(const ActorSpec& actor, std::size_t set_index) {
  const auto uses_directory = [&](const StepSpec& step) {
    return (step.target != Target::current && step.directory == set_index) || step.new_directory == set_index;
  };
  const auto removes_name = [](const StepSpec& step) {
    return step.operation == Metric::unlink || step.is_replacement ||
           (step.operation == Metric::rename && step.new_directory);
  };
  return std::ranges::any_of(actor.jobs, [&](const JobSpec& job) {
    return std::ranges::any_of(job.steps, removes_name) && std::ranges::any_of(job.steps, uses_directory);
  });
}

TrackedDirectory::Options get_model_options(const Workload& workload, std::size_t set_index,
                                            std::string_view name_id, Process process) {
  const DirectorySpec& spec = workload.directories[set_index];
  TrackedDirectory::Options options{.names = {spec.name_template, name_id, workload.temporary_names},
                                    .creators = {{default_uid, default_gid}},
                                    .retained_file_count = spec.retained_count,
                                    .max_first_size_bytes = spec.max_first_size_bytes,
                                    .preload_count = spec.preload_count,
                                    .process = process,
                                    .size_ranges = spec.size_ranges};
  for (const ActorSpec& actor : workload.actors) {
    options.creators.push_back({actor.credentials.uid, actor.credentials.gid});
    options.has_unlinks |= has_unlinks(actor, set_index);
    if (process.index == 0) continue;
    const SharedWrites writes = find_shared_writes(actor, set_index);
    options.foreign_writes.directory_fields |= writes.directory_fields;
    options.foreign_writes.preloaded_file_fields |= writes.preloaded_file_fields;
  }
  options.replaced_name = spec.replaced_name;
  options.has_cleaner = workload.has_step(
      [&](const StepSpec& step) { return step.target == Target::oldest && step.directory == set_index; });
  options.has_byte_bounds =
      !workload.has_step([](const StepSpec& step) { return step.operation == Metric::link; });
  options.has_mkdirs =
      workload.has_step([](const StepSpec& step) { return step.operation == Metric::mkdir; });
  options.has_lag_tracking = workload.has_step(
      [&](const StepSpec& step) { return step.operation == Metric::totals && step.directory == set_index; });
  return options;
}

/// Returns the worker count of the largest group that renames in the pool, and at least 1.
std::size_t count_renamers(const Workload& workload, std::size_t set_index) {
  std::size_t count = 1;
  for (const ActorSpec& actor : workload.actors) {
    const bool is_renamer = actor.has_step([&](const StepSpec& step) {
      return step.operation == Metric::rename && step.target == Target::pool && step.directory == set_index;
    });
    if (is_renamer) count = std::max(count, actor.get_worker_count());
  }
  return count;
}

std::unique_ptr<NamePool> make_pool(const Workload& workload, std::size_t set_index, const PoolSpec& spec,
                                    const DirectorySet& set, Process process) {
  std::vector<std::string> paths(spec.is_private ? 2 * count_renamers(workload, set_index) : spec.name_count);
  for (std::size_t slot = 0; slot < paths.size(); ++slot)
    set.copies[slot % set.copies.size()]->write_file_path(paths[slot], {slot});
  return std::make_unique<NamePool>(std::move(paths), set.copies.size(), spec.type,
                                    process.count > 1 && !spec.is_private);
}

InodeId move_new_file(Session& session, TrackedDirectory& origin, const std::string& destination) {
  const Credentials owner{default_uid, default_gid};
  const std::uint64_t index = origin.allocate_file(preload_creator_index, false);
  std::string path;
  origin.write_file_path(path, {index});
  const InodeId inode = session.call(Create{path}, owner).inode;
  session.call(Rename{path, destination}, owner);
  for (const Change change : {Change::create, Change::remove}) {
    origin.begin_change(index, change);
    origin.end_change(index, change, Outcome::applied, BootClock::now());
  }
  origin.release_file(index);
  return inode;
}

}  // namespace

std::vector<TrackedDirectory*> Tree::get_directories() const {
  std::vector<TrackedDirectory*> directories;
  for (const DirectorySet& set : sets) {
    for (const auto& copy : set.copies) directories.push_back(copy.get());
  }
  return directories;
}

std::vector<NamePool*> Tree::get_pools() const {
  std::vector<NamePool*> pools;
  for (const DirectorySet& set : sets) {
    if (set.pool) pools.push_back(set.pool.get());
  }
  return pools;
}

TreeLayout create_directories(const Workload& workload, Session& session, std::uint32_t server_count) {
  // Independent of the seed, so that a seed can be repeated on one cluster.
  const std::string name_id = fmt::format("{:08x}", std::random_device{}());
  TreeLayout layout{name_id, "/bench-" + name_id};
  session.call(Mkdir{layout.top_path});
  for (const DirectorySpec& spec : workload.directories) {
    TreeLayout::Set& set = layout.sets.emplace_back(TreeLayout::Set{layout.top_path + "/" + spec.name});
    std::string parent_path = set.ancestor_path;
    session.call(Mkdir{parent_path});
    if (spec.is_tree) {
      set.copy_paths = create_tree(spec, session, server_count, set);
      continue;
    }
    for (std::uint32_t depth = 3; depth < spec.depth; ++depth, ++set.descendant_count) {
      parent_path += fmt::format("/level_{}", depth);
      session.call(Mkdir{parent_path});
    }
    const auto create = spec.server_ids.empty() ? create_copies : create_placed_copies;
    set.copy_paths = create(spec, parent_path, session, server_count, set);
  }
  return layout;
}

Tree build_tree(const Workload& workload, const TreeLayout& layout, Process process) {
  Tree tree{layout.top_path};
  for (const auto& [ancestor_path, descendant_count, copy_paths] : layout.sets) {
    const DirectorySpec& spec = workload.directories.at(tree.sets.size());
    TrackedDirectory::Options options =
        get_model_options(workload, tree.sets.size(), layout.name_id, process);
    DirectorySet& set = tree.sets.emplace_back(DirectorySet{ancestor_path, descendant_count});
    for (const std::string& path : copy_paths) {
      options.path = path;
      set.copies.push_back(std::make_unique<TrackedDirectory>(options));
    }
    if (spec.pool) set.pool = make_pool(workload, tree.sets.size() - 1, *spec.pool, set, process);
  }
  return tree;
}

void create_replaced_names(Service& service, const Tree& tree) {
  const std::unique_ptr<Session> session = service.open_session({});
  for (TrackedDirectory* directory : tree.get_directories()) {
    if (directory->get_replaced_name().empty()) continue;
    directory->add_replaced_name(
        session->call(Create{directory->get_replaced_path()}, {default_uid, default_gid}).inode);
  }
}

void fill_pools(const Workload& workload, Service& service, Tree& tree, Process process) {
  const std::unique_ptr<Session> session = service.open_session({});
  for (std::size_t set_index = 0; set_index < tree.sets.size(); ++set_index) {
    const std::optional<PoolSpec>& spec = workload.directories[set_index].pool;
    if (!spec) continue;
    NamePool& pool = *tree.sets[set_index].pool;
    const auto& origins = tree.sets[spec->origin].copies;
    const auto fill_slot = [&](std::size_t index) {
      const std::size_t slot = spec->is_private ? 2 * index : index;
      if (process.index != 0) return pool.record_initial_occupancy(slot);
      const std::string path = pool.get_path({slot});
      pool.record_initial_inode(slot,
                                spec->type == FileType::directory
                                    ? session->call(Mkdir{path, encode_mode(FileType::directory, 0)}).inode
                                    : move_new_file(*session, *origins[index % origins.size()], path));
    };
    const double share = spec->is_private ? 0.5 : spec->occupied_share;
    run_in_parallel(static_cast<std::size_t>(share * static_cast<double>(pool.get_slot_count())), fill_slot);
  }
}

}  // namespace fieldlock::bench
