// `fieldlock data-directory`, and the option --data-directory of other commands.

#include "cli/data_directory_commands.h"

#include <sys/stat.h>

#include <cstdlib>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/store_addition.h"
#include "cli/migration/directory_identity.h"
#include "cli/migration/identity_caller.h"
#include "common/config/files.h"
#include "common/config/store_config.h"
#include "common/json/terminal_escape.h"
#include "common/net/random_seed.h"
#include "contents/file/threaded_file.h"
#include "contents/store/backends/directory_backend.h"

namespace fieldlock::cli {
namespace {

namespace fs = std::filesystem;

/// A mount of an earlier release changes its directory only within 1 s after it has read the identity. The
/// rest is for system calls in progress.
constexpr Duration old_mount_stop_duration = 2s;

struct DirectoryArguments : JobArguments {
  std::string path;
  bool is_forced = false;
};

/// A cluster, and a directory that may be its data directory.
class Migration {
 public:
  Migration(std::string path, const JobArguments& arguments, const Invocation& invocation)
      : path_(std::move(path)), arguments_(arguments), invocation_(invocation) {
    if (const Role role = Cluster::Runtime::get_shared(cluster_)->get_principal().role; role != Role::admin)
      throw CommandError{
          fmt::format("this command needs an admin certificate, but the role is {}", get_role_name(role))};
    description_ = send_call({});
  }

  [[nodiscard]] bool has_data_directory() const { return description_.identity.may_have_data_directory(); }
  [[nodiscard]] const DirectoryInspection& get_inspection() const { return inspection_; }
  [[nodiscard]] bool has_own_epoch() const {
    return inspection_.identity ? inspection_.identity->epoch == description_.identity.epoch
                                : !description_.identity.is_restored;
  }

  /// Throws unless the directory has the contents of this namespace, of any epoch and in any copy.
  void require_own_namespace() const {
    const NamespaceIdentity& own = description_.identity;
    const bool is_recorded = own.data_directory != DataDirectoryId{};
    if (const auto& identity = inspection_.identity) {
      if (identity->namespace_id == own.namespace_id &&
          (!is_recorded || identity->data_directory == own.data_directory))
        return;
    } else if (!inspection_.version_1_certificate && !inspection_.has_buckets) {
      if (!is_recorded && !(own.is_upgraded && run_job("contents", arguments_, invocation_, find_bases)))
        return;
      throw CommandError{
          fmt::format("the data directory {} is empty or absent, but the cluster has another one", path_)};
    } else if (own.is_upgraded && !is_recorded &&
               // A backup of release 0.1 does not name its data directory.
               (own.is_restored || inspection_.version_1_certificate == read_authority_certificate())) {
      return;
    }
    throw CommandError{fmt::format("the data directory {} belongs to another cluster or namespace", path_)};
  }

  /// Throws unless the directory is the one that the cluster's mounts have used.
  void require_own_directory() const {
    require_own_namespace();
    if (!has_own_epoch() && inspection_.is_frozen) {
      throw CommandError{fmt::format(
          "{0} is the frozen data directory of another epoch; restore into a cluster with --store {0}",
          path_)};
    }
    if (!has_own_epoch() && (inspection_.identity || inspection_.has_buckets)) {
      throw CommandError{
          fmt::format("the data directory {0} is bound to another epoch of the namespace. If this cluster "
                      "was restored to "
                      "replace the one that uses it, run: fieldlock data-directory bind {0}",
                      path_)};
    }
    if (inspection_.identity && !inspection_.is_frozen &&
        !get_value_or_throw(is_recorded_copy(path_, description_.fingerprint, description_.token))) {
      throw CommandError{fmt::format(
          "the cluster uses another copy of the data directory than {0}. To use this one instead, "
          "run: fieldlock data-directory bind {0}",
          path_)};
    }
  }

  /// Returns the number of files with last writes of dead mounts. It can be repeated.
  std::uint64_t freeze_directory() {
    const NamespaceIdentity& own = description_.identity;
    DataDirectoryId id = own.data_directory;
    if (id == DataDirectoryId{})
      id = inspection_.identity ? inspection_.identity->data_directory
                                : DataDirectoryId{read_random_seed() | 1U};
    get_value_or_throw(freeze_identity(path_, {id, own.namespace_id, own.epoch}));
    if (send_call({own.epoch, id}).identity.data_directory != id)
      throw CommandError{"the cluster was restored or given another data directory during this command"};
    if (inspection_.identity) std::this_thread::sleep_for(old_mount_stop_duration);
    Client client = get_value_or_throw(cluster_.open_session());
    return run_job("freeze", arguments_, invocation_,
                   [&](MaintenanceSession& session) { return prepare_bases(session, client, path_, own); });
  }

  [[nodiscard]] ContentReport check_contents(bool is_new_epoch) const {
    return run_job("bases", arguments_, invocation_,
                   [&](MaintenanceSession& session) { return check_bases(session, path_, is_new_epoch); });
  }

 private:
  [[nodiscard]] IdentityResult send_call(const IdentityCall& call) const {
    return get_value_or_throw(send_identity_call(cluster_, call, invocation_.get_call_options().timeout));
  }

  [[nodiscard]] std::string read_authority_certificate() const {
    return get_value_or_throw(read_client_config(invocation_.get_config_path()))
        .credentials.authority_certificate;
  }

  const std::string path_;
  const JobArguments arguments_;
  const Invocation& invocation_;
  const Cluster cluster_ = invocation_.open_cluster();
  const DirectoryInspection inspection_ = get_value_or_throw(inspect_directory(path_));
  IdentityResult description_;
};

int run_freeze(const DirectoryArguments& arguments, const Invocation& invocation) {
  Migration migration{arguments.path, arguments, invocation};
  if (!migration.has_data_directory()) throw CommandError{"the cluster has never had a data directory"};
  migration.require_own_directory();
  const std::uint64_t recovered_count = migration.freeze_directory();
  const std::string store_table = format_store_table(StoreConfig{{fs::canonical(arguments.path)}});
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      writer.write("recovered_file_count", recovered_count);
      writer.write("store_table", store_table);
    });
  } else {
    fmt::print(
        "Frozen, with the last writes of dead mounts in {} files. Stop all servers, let them write to the "
        "directory, append this to each server.toml, and start them:\n{}",
        recovered_count, store_table);
  }
  return EXIT_SUCCESS;
}

int run_bind(const DirectoryArguments& arguments, const Invocation& invocation) {
  Migration migration{arguments.path, arguments, invocation};
  if (!migration.has_data_directory()) throw CommandError{"the cluster has never had a data directory"};
  const bool needs_freeze = !migration.get_inspection().is_frozen;
  if (needs_freeze) {
    if (!arguments.is_forced) migration.require_own_namespace();
    migration.freeze_directory();
  }
  const ContentReport report = migration.check_contents(needs_freeze && !migration.has_own_epoch());
  if (invocation.is_json) {
    print_json([&](JsonWriter& writer) {
      writer.write("checked_content_count", report.checked_file_count);
      writer.write("problem_count", report.problems.size());
      write_problems(writer, report.problems);
    });
  } else {
    print_problems(report.problems);
    fmt::print("Checked the contents of {} files: {} problems.\n", report.checked_file_count,
               report.problems.size());
  }
  return report.problems.empty() ? EXIT_SUCCESS : problem_exit_code;
}

/// Returns nothing for a cluster without a content store, and an empty path for one in S3.
std::optional<fs::path> query_store_directory(const Invocation& invocation) {
  Client client = invocation.open_session();
  const auto service =
      get_value_or_throw(contents::ContentService::open(client, {}, invocation.get_call_options()));
  if (!service) return std::nullopt;
  return service->get_store_directory().value_or(fs::path{});
}

void prepare_directory(const std::string& path, uid_t server_uid, const Invocation& invocation) {
  Migration migration{path, {.is_quiet = true}, invocation};
  migration.require_own_directory();
  if (!migration.has_data_directory()) return;
  if (struct stat status{};
      server_uid != 0 && ::stat(path.c_str(), &status) == 0 && status.st_uid != server_uid) {
    throw CommandError{
        fmt::format("the servers' uid {} does not own the data directory {}; follow guide/data-directory.md "
                    "to migrate it",
                    server_uid, path)};
  }
  migration.freeze_directory();
}

}  // namespace

void adopt_data_directory(const std::string& path, const Invocation& invocation) {
  const fs::path directory = fs::weakly_canonical(fs::absolute(path));
  std::optional<fs::path> store = query_store_directory(invocation);
  if (!store) {
    const fs::path cluster_directory = fs::canonical(invocation.get_config_path()).parent_path();
    if (const auto configs = read_local_cluster(cluster_directory); !configs) {
      throw CommandError{
          fmt::format("the cluster has no content store, and --data-directory adds one only through the "
                      "client.toml in the "
                      "directory of a local cluster ({}); see guide/content-store.md",
                      configs.error())};
    }
    get_value_or_throw(add_directory_store(cluster_directory, directory, [&](uid_t server_uid) {
      prepare_directory(path, server_uid, invocation);
    }));
    store = query_store_directory(invocation);
    if (!store) throw CommandError{"a server has not restarted with the content store; repeat the command"};
  }
  std::error_code error;
  if (store->empty() || fs::equivalent(*store, directory, error)) return;
  const std::string message =
      fmt::format("the cluster's content store is {}, and not {}", store->string(), directory.string());
  if (!is_present(get_object_directory(*store)))
    throw CommandError{message + "; after a move, change its location in each server.toml"};
  print_diagnostic("fieldlock", "ignored --data-directory: " + message);
}

ContentReport check_data_directory(const std::string& path, const JobArguments& arguments,
                                   const Invocation& invocation) {
  const Migration migration{path, arguments, invocation};
  if (!migration.has_data_directory()) return {};
  if (!migration.get_inspection().is_frozen) migration.require_own_directory();
  return migration.check_contents(/*is_new_epoch=*/false);
}

void add_data_directory_option(const Command& command, std::optional<std::string>& path,
                               const std::string& description) {
  command.add_parsed("--data-directory", "DIR", description, [&](const std::string& text) { path = text; });
}

void add_data_directory_commands(CommandLine& command_line) {
  CLI::App* parent = command_line.get_app().add_subcommand(
      "data-directory", "Migrate the data directory of release 0.4.1 or earlier");
  parent->group("Maintenance")->footer("")->require_subcommand(1);
  const auto define_arguments = [&](const Command& command, DirectoryArguments& arguments) {
    command.add_text("DIR", arguments.path, "The mounts' data directory");
    add_pause_option(command, arguments);
    add_job_options(command, arguments, command_line.get_invocation());
  };
  command_line.add_command<DirectoryArguments>(
      *parent,
      {"freeze", "Commands", "Turn DIR into a content store, without a copy; this cannot be undone",
       "data-directory freeze demo/contents"},
      run_freeze, define_arguments);
  command_line.add_command<DirectoryArguments>(
      *parent,
      {"bind", "Commands", "Freeze DIR for a restored cluster, or freeze a copy, and list the damaged files",
       "data-directory bind demo/contents"},
      run_bind, [&](const Command& command, DirectoryArguments& arguments) {
        define_arguments(command, arguments);
        command.add_flag("--force", arguments.is_forced,
                         "Accept a new directory, or one of another namespace");
      });
}

}  // namespace fieldlock::cli
