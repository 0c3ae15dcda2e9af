#include <fmt/format.h>

#include <cstdlib>

#include "cli/cluster/certificates.h"
#include "cli/cluster_commands.h"
#include "cli/terminal_text.h"
#include "common/json/json_writer.h"

namespace fieldlock::cli {
namespace {

constexpr auto section = "Subcommands";

struct IssueArguments {
  std::filesystem::path directory;
  std::string output_path;
  Principal principal;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
};

template <class Element>
struct ListArguments {
  std::filesystem::path directory;
  std::vector<Element> elements;
};
using RenewArguments = ListArguments<std::uint32_t>;
using RevokeArguments = ListArguments<CertificateSerial>;

Principal make_principal(const IssueArguments& arguments) {
  Principal principal = arguments.principal;
  if (principal.role != Role::compute_node && !principal.is_root_squashed)
    throw CLI::ValidationError{"--no-root-squash", "applies only to the role compute-node"};
  if (principal.role == Role::single_user) {
    if (!arguments.uid || !arguments.gid)
      throw CLI::ValidationError{"--role", "single-user needs --uid and --gid"};
    principal.user.uid = *arguments.uid;
    principal.user.gid = *arguments.gid;
  } else if (arguments.uid || arguments.gid || !principal.user.supplementary_gids.empty()) {
    throw CLI::ValidationError{"--role", "only single-user takes --uid, --gid and --supplementary-gids"};
  }
  return principal;
}

std::string describe_users(const Principal& principal) {
  if (principal.role == Role::server) return "-";
  if (principal.role != Role::single_user) return principal.is_unrestricted() ? "any" : "any but root";
  std::string text = fmt::format("uid {}, gids {}", principal.user.uid, principal.user.gid);
  for (const std::uint32_t gid : principal.user.supplementary_gids) text += fmt::format(" {}", gid);
  return text;
}

std::string format_record_json(const CertificateRecord& record) {
  const Principal& principal = record.principal;
  std::string line;
  JsonWriter writer{line};
  writer.begin_object();
  writer.write("serial", format_serial(principal.serial));
  writer.write("role", get_role_name(principal.role));
  writer.write("name", principal.name);
  writer.write("is_revoked", record.is_revoked);
  if (principal.role == Role::compute_node) writer.write("is_root_squashed", principal.is_root_squashed);
  if (principal.role == Role::single_user) {
    writer.write("uid", principal.user.uid);
    writer.write("gid", principal.user.gid);
    writer.write("supplementary_gids", principal.user.supplementary_gids);
  }
  writer.end_line();
  return line;
}

int run_issue(const IssueArguments& arguments, const Invocation& /*invocation*/) {
  const CertificateSerial serial = get_value_or_throw(
      issue_client_certificate(arguments.directory, make_principal(arguments), arguments.output_path));
  fmt::print("Wrote certificate {} to {}.\n", format_serial(serial),
             escape_for_terminal(arguments.output_path));
  return EXIT_SUCCESS;
}

int run_renew(const RenewArguments& arguments, const Invocation& /*invocation*/) {
  for (const std::uint32_t server : arguments.elements) {
    const CertificateSerial serial =
        get_value_or_throw(renew_server_certificate(arguments.directory, server));
    fmt::print("Wrote certificate {} to server-{}/server.toml.\n", format_serial(serial), server);
  }
  fmt::print(
      "For a server on another host, copy the file there and run:\n"
      "  install -o fieldlock -g fieldlock -m 600 server.toml /var/lib/fieldlock/server.toml\n"
      "  systemctl reload fieldlockd\n");
  return EXIT_SUCCESS;
}

int run_list(const std::filesystem::path& directory, const Invocation& invocation) {
  constexpr std::string_view row_format = "{:<16}  {:<7}  {:<12}  {:<20}  {}\n";
  const std::vector<CertificateRecord> records = get_value_or_throw(list_certificates(directory));
  if (!invocation.is_json) fmt::print(row_format, "SERIAL", "STATE", "ROLE", "NAME", "USERS");
  for (const CertificateRecord& record : records) {
    const Principal& principal = record.principal;
    if (invocation.is_json) {
      fmt::print("{}", format_record_json(record));
    } else {
      fmt::print(row_format, format_serial(principal.serial), record.is_revoked ? "revoked" : "valid",
                 get_role_name(principal.role), escape_for_terminal(principal.name),
                 describe_users(principal));
    }
  }
  return EXIT_SUCCESS;
}

int run_revoke(const RevokeArguments& arguments, const Invocation& /*invocation*/) {
  const std::vector<std::uint32_t> silent_servers =
      get_value_or_throw(revoke_certificates(arguments.directory, arguments.elements));
  for (const CertificateSerial serial : arguments.elements)
    fmt::print("Revoked {}.\n", format_serial(serial));
  if (!silent_servers.empty()) {
    fmt::print("These servers did not answer, and enforce it when they rejoin: {}\n",
               fmt::join(silent_servers, " "));
  }
  return EXIT_SUCCESS;
}

void declare_issue_options(const Command& command, IssueArguments& arguments) {
  Principal& principal = arguments.principal;
  const auto parse_role = [&principal](const std::string& text) {
    principal.role = parse_role_name(text).value_or(Role::server);
    if (principal.role == Role::server)
      throw CLI::ValidationError{"--role", "expected compute-node, single-user or admin"};
  };
  add_directory_option(command, arguments.directory);
  command.add_parsed("--role", "ROLE", "compute-node, single-user or admin", parse_role)->required();
  command.add_text("--name", principal.name, "The host or the person that gets it")->required();
  command.add_text("--output", arguments.output_path, "The client.toml to create")->required();
  command.add_flag("--no-root-squash", principal.is_root_squashed, "Let a compute node act as root", false);
  command.add_count("--uid", arguments.uid, "The uid of a single user");
  command.add_count("--gid", arguments.gid, "The gid of a single user");
  command.add_list(
      "--supplementary-gids", "GID", "The other gids of a single user",
      [&principal](const std::vector<std::string>& texts) {
        for (const std::string& text : texts)
          principal.user.supplementary_gids.push_back(parse_uint32("--supplementary-gids", text));
      });
}

void declare_revoke_options(const Command& command, RevokeArguments& arguments) {
  const auto parse = [&arguments](const std::vector<std::string>& texts) {
    for (const std::string& text : texts)
      arguments.elements.push_back(CertificateSerial{parse_hexadecimal_id("SERIAL", text)});
  };
  command.get_app()
      .add_option_function<std::vector<std::string>>("SERIAL", parse, "As `certificate list` shows it")
      ->type_name("")
      ->required();
  add_directory_option(command, arguments.directory);
}

}  // namespace

void add_certificate_commands(CommandLine& command_line) {
  CLI::App* parent =
      command_line.get_app().add_subcommand("certificate", "Issue, list, renew and revoke certificates");
  parent->group("Tools")->footer("")->require_subcommand(1);
  command_line.add_command<IssueArguments>(
      *parent,
      {"issue", section, "Write a client.toml with a new certificate",
       "certificate issue --directory demo --role compute-node --name worker17 --output worker17.toml"},
      run_issue, declare_issue_options);
  command_line.add_command<std::filesystem::path>(
      *parent, {"list", section, "Show the issued certificates", "certificate list --directory demo"},
      run_list, [&](const Command& command, std::filesystem::path& directory) {
        add_directory_option(command, directory);
        command.add_json_flag(command_line.get_invocation());
      });
  command_line.add_command<RenewArguments>(
      *parent,
      {"renew", section, "Give servers new certificates, without a restart",
       "certificate renew --directory demo 0 1 2"},
      run_renew, [](const Command& command, RenewArguments& arguments) {
        add_server_ids_argument(command, arguments.elements, "Servers that get a new certificate");
        add_directory_option(command, arguments.directory);
      });
  command_line.add_command<RevokeArguments>(
      *parent,
      {"revoke", section, "Refuse certificates on every server, and close their connections",
       "certificate revoke --directory demo 5f3a9c0e7b214d68"},
      run_revoke, declare_revoke_options);
}

}  // namespace fieldlock::cli
