// `fieldlock data-directory`, and the use of a data directory by other commands.

#include "cli/data_directory_commands.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <thread>

#include "cli/contents/bases.h"
#include "common/config/client_config.h"
#include "common/config/store_config.h"
#include "common/net/random_seed.h"
#include "mount/directory_path/content_caller.h"
#include "mount/directory_path/directory_token.h"
#include "mount/directory_path/frozen_identity.h"

namespace fieldlock::cli {
namespace {

using mount::DataDirectory;
using mount::DirectoryIdentity;
using mount::find_frozen_identity;

struct DirectoryArguments : JobArguments {
  std::string path;
  bool is_forced = false;
};

Duration get_timeout(const Invocation& invocation) { return invocation.get_call_options().timeout; }

ContentReport check_contents(const Cluster& cluster, DataDirectory directory, QuarantinePolicy policy,
                             const JobArguments& arguments, const Invocation& invocation) {
  const mount::ContentStore store{std::move(directory)};
  Cluster::Runtime::get_shared(cluster)->require_epoch(store.get_directory().get_namespace().identity.epoch);
  ContentCheck check{cluster, store, policy, get_timeout(invocation)};
  run_job("contents", arguments, invocation,
          [&](MaintenanceSession& session) { return check_inodes(session, check); });
  get_value_or_throw(check_buckets(check));
  if (!store.get_directory().verify_identity())
    throw CommandError{"the identity of the data directory changed during the check, or cannot be read"};
  check.report.quarantined_file_count = check.quarantine.get_file_count();
  if (check.report.quarantined_file_count != 0) {
    check.report.quarantine_name = check.quarantine.get_name();
    if (::syncfs(store.get_directory().get_descriptor()) != 0)
      throw CommandError{"cannot sync the data directory: " + describe_errno()};
  }
  return std::move(check.report);
}

int print_report(const ContentReport& report, const Invocation& invocation) {
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      writer.write("checked_content_count", report.checked_file_count);
      writer.write("quarantined_file_count", report.quarantined_file_count);
      writer.write("quarantine", report.quarantine_name);
      writer.write("problem_count", report.problem_count);
      write_problems(writer, report.problems);
    });
  } else {
    print_problems(report.problems);
    fmt::print("Checked the contents of {} files: {} problems.\n", report.checked_file_count,
               report.problem_count);
    if (report.quarantine_name)
      fmt::print("Kept {} files in {}.\n", report.quarantined_file_count, *report.quarantine_name);
  }
  return report.problem_count == 0 ? EXIT_SUCCESS : problem_exit_code;
}

std::string read_authority_certificate(const Invocation& invocation) {
  return get_value_or_throw(read_client_config(invocation.get_config_path()))
      .credentials.authority_certificate;
}

bool is_own_directory(const mount::DirectoryInspection& inspection, const NamespaceIdentity& expected,
                      const Invocation& invocation) {
  const bool is_recorded = expected.data_directory != DataDirectoryId{};
  // A backup of version 0.1 says nothing about its data directory.
  if (!inspection.identity) {
    return inspection.version_1_certificate && expected.is_upgraded && !is_recorded &&
           (expected.is_restored ||
            inspection.version_1_certificate == read_authority_certificate(invocation));
  }
  return inspection.identity->namespace_id == expected.namespace_id &&
         (!is_recorded || inspection.identity->data_directory == expected.data_directory);
}

/// The servers hide the id of the data directory from other roles.
Cluster open_cluster_as_admin(const Invocation& invocation) {
  Cluster cluster = invocation.open_cluster();
  if (const Role role = Cluster::Runtime::get_shared(cluster)->get_principal().role; role != Role::admin)
    throw CommandError{
        fmt::format("this command needs an admin certificate, but the role is {}", get_role_name(role))};
  return cluster;
}

/// Mounts notice a bind at their passes. The rest of the wait is for system calls in progress.
void wait_for_mounts(const NamespaceDescription& description) {
  std::this_thread::sleep_for(2 * std::max<Duration>(mount::identity_lease_duration,
                                                     description.content_retention / retention_pass_count));
}

/// Makes `path` the only copy of the data directory that mounts accept, and that can publish writes. Its
/// fingerprint must be one that no mount of another copy uses.
void record_copy(mount::ContentCaller& caller, const NamespaceDescription& description,
                 const std::string& path) {
  const DirectoryFingerprint fingerprint = get_value_or_throw(mount::read_fingerprint(path));
  // From now on, no mount starts on a copy that a shard is about to fence.
  get_value_or_throw(
      mount::force_new_token(path, get_value_or_throw(caller.call(IdentityRead{})).token, caller));
  // A mount that is cut off now can reach any shard before it checks the fingerprint again.
  for (std::uint32_t shard = 0; shard < description.shard_count; ++shard)
    get_value_or_throw(caller.call(ShardFence{static_cast<ShardId>(shard), fingerprint}));
  const NamespaceIdentity& identity = description.identity;
  const NamespaceDescription recorded = get_value_or_throw(caller.call(DirectoryBinding{
      identity.epoch, identity.data_directory, fingerprint, /*should_replace_fingerprint=*/true}));
  if (recorded.fingerprint != fingerprint) throw CommandError{"the servers were emptied or restored"};
}

/// A bind that stops at an unavailable shard leaves no copy mountable, so this precedes its changes.
void require_all_shards(mount::ContentCaller& caller, std::uint32_t shard_count) {
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    const auto shard = static_cast<ShardId>(index);
    get_value_or_throw(caller.call(ContentUsageRead{{ContentId{make_inode_id(shard, shard, 1)}}}));
  }
}

/// Nothing shows whether `path` is the directory in use or a clone of it, so it gets a new fingerprint.
void renew_fingerprint(const std::string& path, const DirectoryIdentity& identity,
                       DirectoryFingerprint recorded_fingerprint) {
  const auto read_fingerprint = [&] { return get_value_or_throw(mount::read_fingerprint(path)); };
  const DirectoryFingerprint initial_fingerprint = read_fingerprint();
  // An open file keeps its inode number from being reused.
  const Descriptor initial_file{::open(mount::get_identity_path(path).c_str(), O_RDONLY | O_CLOEXEC)};
  const OrError<> result = mount::replace_identity(path, identity);
  // A copy on a full file system can keep a fingerprint of its own.
  if (!result && read_fingerprint() == initial_fingerprint &&
      !matches_fingerprint(recorded_fingerprint, initial_fingerprint))
    return;
  get_value_or_throw(OrError<>{result});
  // Clones allocate the same inode numbers, so a bind of another one may have recorded this fingerprint.
  if (matches_fingerprint(recorded_fingerprint, read_fingerprint()))
    get_value_or_throw(mount::replace_identity(path, identity));
}

ContentReport check_frozen_directory(const std::string& path, const JobArguments& arguments,
                                     const Invocation& invocation) {
  return run_job("bases", arguments, invocation,
                 [&](MaintenanceSession& session) { return check_bases(session, path); });
}

int run_freeze(const DirectoryArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = open_cluster_as_admin(invocation);
  const NamespaceDescription description =
      get_value_or_throw(mount::ContentCaller{cluster, get_timeout(invocation)}.call(IdentityRead{}));
  const NamespaceIdentity& own = description.identity;
  if (!own.may_have_data_directory()) throw CommandError{"the cluster has never had a data directory"};
  std::optional<DirectoryIdentity> identity = find_frozen_identity(arguments.path);
  if (!identity) {
    identity = attach_data_directory(cluster, arguments.path, invocation).get_identity();
    get_value_or_throw(mount::freeze_identity(arguments.path, *identity));
  } else if (identity->epoch != own.epoch || identity->data_directory != own.data_directory) {
    throw CommandError{fmt::format("{:?} is the frozen data directory of another cluster", arguments.path)};
  }
  wait_for_mounts(description);
  Client client = get_value_or_throw(cluster.open_session());
  const std::uint64_t recovered_count =
      run_job("freeze", arguments, invocation, [&](MaintenanceSession& session) {
        return prepare_bases(session, client, arguments.path, {own.epoch, own.namespace_id});
      });
  const std::string store_table =
      format_store_table(StoreConfig{{std::filesystem::canonical(arguments.path)}});
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      writer.write("recovered_file_count", recovered_count);
      writer.write("store_table", store_table);
    });
  } else {
    fmt::print(
        "Frozen, with the last writes of dead mounts in {} files. Stop all servers, let them write to the "
        "directory, "
        "append this to each server.toml, and start them:\n{}",
        recovered_count, store_table);
  }
  return EXIT_SUCCESS;
}

int run_bind(const DirectoryArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = open_cluster_as_admin(invocation);
  if (find_frozen_identity(arguments.path))
    return print_report(check_frozen_directory(arguments.path, arguments, invocation), invocation);
  mount::ContentCaller caller{cluster, get_timeout(invocation)};
  NamespaceDescription description = get_value_or_throw(caller.call(IdentityRead{}));
  const DirectoryFingerprint recorded_fingerprint = std::exchange(description.fingerprint, {});
  description.token = {};
  if (OrError<DataDirectory> bound = DataDirectory::open(arguments.path, description)) {
    require_all_shards(caller, description.shard_count);
    get_value_or_throw(mount::check_not_frozen(arguments.path));
    renew_fingerprint(arguments.path, bound->get_identity(), recorded_fingerprint);
    record_copy(caller, description, arguments.path);
    wait_for_mounts(description);
    return print_report(
        check_contents(cluster, std::move(*bound), QuarantinePolicy::none, arguments, invocation),
        invocation);
  }
  const auto inspection = get_value_or_throw(mount::inspect_directory(arguments.path));
  if (!arguments.is_forced && !is_own_directory(inspection, description.identity, invocation)) {
    throw CommandError{
        fmt::format("{:?} is not the data directory of this namespace; to use it nevertheless, pass --force",
                    arguments.path)};
  }
  const DataDirectoryId proposed_id =
      inspection.identity ? inspection.identity->data_directory : DataDirectoryId{read_random_seed() | 1U};
  description = get_value_or_throw(caller.call(DirectoryBinding{description.identity.epoch, proposed_id}));
  const bool is_first_binding =
      inspection.identity && inspection.identity->namespace_id == description.identity.namespace_id &&
      !get_value_or_throw(mount::has_former_epoch(arguments.path, description.identity.epoch));
  if (inspection.identity && inspection.identity->epoch != NamespaceEpoch{})
    get_value_or_throw(mount::record_former_epoch(arguments.path, inspection.identity->epoch));
  // A repetition finds the identity that this run writes, and must not take it for a first binding either.
  if (!is_first_binding && inspection.has_buckets)
    get_value_or_throw(mount::record_former_epoch(arguments.path, description.identity.epoch));
  // Without an epoch, the directory is refused by new users, and running ones cannot renew their lease.
  DirectoryIdentity identity{description.identity.data_directory, description.identity.namespace_id};
  get_value_or_throw(mount::replace_identity(arguments.path, identity));
  if (inspection.identity) wait_for_mounts(description);
  const auto open_directory = [&] {
    return get_value_or_throw(DataDirectory::open_with_identity(arguments.path, description, identity));
  };
  const ContentReport report =
      check_contents(cluster, open_directory(),
                     is_first_binding ? QuarantinePolicy::newer_than_backup_and_foreign
                                      : QuarantinePolicy::newer_than_backup,
                     arguments, invocation);
  // Another bind may have ended meanwhile.
  open_directory();
  // After the next steps, a repetition no longer compares the directory with the backup.
  const int exit_code = print_report(report, invocation);
  if (std::fflush(stdout) != 0) throw CommandError{"cannot write the report: " + describe_errno()};
  // An older identity.toml may return with a backup of the directory.
  get_value_or_throw(mount::record_former_epoch(arguments.path, description.identity.epoch));
  identity.epoch = description.identity.epoch;
  get_value_or_throw(mount::replace_identity(arguments.path, identity));
  record_copy(caller, description, arguments.path);
  return exit_code;
}

int run_quarantine(const DirectoryArguments& arguments, const Invocation& invocation) {
  return print_report(
      check_data_directory(arguments.path, QuarantinePolicy::unknown_contents, arguments, invocation),
      invocation);
}

}  // namespace

DataDirectory attach_data_directory(const Cluster& cluster, const std::string& path,
                                    const Invocation& invocation) {
  const auto scan_inodes = [&] {
    client::DirectConnections connections{cluster};
    MaintenanceSession session{
        connections.get_caller(), cluster.get_server_count(), {get_timeout(invocation)}};
    return connections.run_task(find_contents(session));
  };
  return get_value_or_throw(DataDirectory::attach(
      cluster, {path, read_authority_certificate(invocation), get_timeout(invocation), scan_inodes}));
}

ContentReport check_data_directory(const std::string& path, QuarantinePolicy policy,
                                   const JobArguments& arguments, const Invocation& invocation) {
  const Cluster cluster = open_cluster_as_admin(invocation);
  if (policy == QuarantinePolicy::none && find_frozen_identity(path))
    return check_frozen_directory(path, arguments, invocation);
  const NamespaceDescription description =
      get_value_or_throw(mount::ContentCaller{cluster, get_timeout(invocation)}.call(IdentityRead{}));
  return check_contents(cluster, get_value_or_throw(DataDirectory::open(path, description)), policy,
                        arguments, invocation);
}

void add_data_directory_option(const Command& command, std::optional<std::string>& path,
                               const std::string& description) {
  command.add_parsed("--data-directory", "DIR", description, [&](const std::string& text) { path = text; });
}

void add_data_directory_commands(CommandLine& command_line) {
  CLI::App* parent =
      command_line.get_app().add_subcommand("data-directory", "Maintain the directory of the file contents");
  parent->group("Maintenance")->footer("")->require_subcommand(1);
  const auto define_arguments = [&](const Command& command, DirectoryArguments& arguments) {
    command.add_text("DIR", arguments.path, "The mounts' data directory");
    add_pause_option(command, arguments);
    add_job_options(command, arguments, command_line.get_invocation());
  };
  command_line.add_command<DirectoryArguments>(
      *parent,
      {"bind", "Commands", "Give DIR to a restored cluster, or use a copy of the data directory",
       "data-directory bind demo/contents"},
      run_bind, [&](const Command& command, DirectoryArguments& arguments) {
        define_arguments(command, arguments);
        command.add_flag("--force", arguments.is_forced,
                         "Accept a new directory, or one of another namespace");
      });
  command_line.add_command<DirectoryArguments>(
      *parent,
      {"quarantine", "Commands", "Move the files that no inode refers to into DIR/quarantine",
       "data-directory quarantine demo/contents"},
      run_quarantine, define_arguments);
  command_line.add_command<DirectoryArguments>(
      *parent,
      {"freeze", "Commands", "Turn DIR into a content store, without a copy; this cannot be undone",
       "data-directory freeze demo/contents"},
      run_freeze, define_arguments);
}

}  // namespace fieldlock::cli
