#include "cli/cluster/certificates.h"

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <functional>
#include <map>
#include <thread>

#include "cli/cluster/cluster_files.h"
#include "cli/cluster/membership_query.h"
#include "cli/cluster/server_process.h"
#include "common/config/files.h"
#include "common/net/certificate_authority.h"
#include "common/net/random_seed.h"
#include "fieldlock/limits.h"

namespace fieldlock {
namespace {

constexpr std::size_t max_name_length = 64;
constexpr Duration poll_interval = 100ms;
constexpr std::chrono::seconds revocation_timeout = 60s;

std::filesystem::path get_records_directory(const std::filesystem::path& directory) {
  return directory / "certificates";
}

OrError<> validate_principal(const Principal& principal) {
  const auto is_printable = [](char character) { return character > ' ' && character <= '~'; };
  if (principal.name.empty() || principal.name.size() > max_name_length ||
      !std::ranges::all_of(principal.name, is_printable)) {
    return make_failure("the name {:?} must have 1 to {} printable ASCII characters, and no space",
                        principal.name, max_name_length);
  }
  if (principal.user.uid == 0)
    return make_failure("the uid must not be 0; use the role compute-node with --no-root-squash");
  if (principal.user.supplementary_gids.size() > max_supplementary_gid_count)
    return make_failure("a user has at most {} supplementary gids", max_supplementary_gid_count);
  return {};
}

/// Returns the certificates in the directory's own files. After a replacement of the authority they have no
/// records, because they were issued elsewhere.
std::vector<std::string> list_own_certificates(const ClusterConfigs& configs) {
  std::vector<std::string> certificates{configs.client.credentials.certificate};
  for (const ServerConfig& config : configs.servers) certificates.push_back(config.credentials.certificate);
  return certificates;
}

/// Returns the holders of the certificates that the cluster's current authority has signed.
OrError<std::map<CertificateSerial, Principal>> read_principals(const std::filesystem::path& directory,
                                                                const ClusterConfigs& configs) {
  std::map<CertificateSerial, Principal> principals;
  const auto add_principal = [&](const std::string& certificate) -> OrError<> {
    const auto principal = parse_principal(certificate);
    if (!principal) return std::unexpected(principal.error());
    if (is_issued_by(certificate, configs.client.credentials.authority_certificate))
      principals.emplace(principal->serial, *principal);
    return {};
  };
  for (const std::string& certificate : list_own_certificates(configs)) {
    if (auto added = add_principal(certificate); !added) return std::unexpected(added.error());
  }
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator{get_records_directory(directory), error}) {
    if (entry.path().extension() != ".pem") continue;
    const auto text = read_file(entry.path());
    if (!text) return std::unexpected(text.error());
    if (auto added = add_principal(*text); !added)
      return make_failure("{}: {}", entry.path().string(), added.error());
  }
  if (error)
    return make_failure("cannot read {}: {}", get_records_directory(directory).string(), error.message());
  return principals;
}

/// A certificate must be recorded before anybody has its key, so that it can always be revoked.
template <class Config>
OrError<CertificateSerial> issue_into_config(
    const std::filesystem::path& directory, const Principal& principal, Config config,
    const std::filesystem::path& path, OrError<> (*write)(const std::filesystem::path&, const Config&)) {
  const auto authority = load_cluster_authority(directory);
  if (!authority) return std::unexpected(authority.error());
  // The new certificate may replace this one, which must then stay revocable.
  if (auto recorded = record_certificate(directory, config.credentials.certificate); !recorded)
    return recorded;
  config.credentials = (*authority)->issue_credentials(principal);
  auto serial = record_certificate(directory, config.credentials.certificate);
  if (!serial) return serial;
  if (auto written = write(path, config); !written) return std::unexpected(written.error());
  return serial;
}

/// Revoking the credentials in the directory's own files would lock its commands or a server out.
OrError<> check_revocable(const std::filesystem::path& directory, const ClusterConfigs& configs,
                          CertificateSerial serial) {
  const std::string text = format_serial(serial);
  const auto has_serial = [&](const TlsCredentials& credentials) {
    return parse_principal(credentials.certificate).value_or(Principal{}).serial == serial;
  };
  if (has_serial(configs.client.credentials)) {
    return make_failure("certificate {} is in {}; replace that file with a new admin's first", text,
                        get_client_config_path(directory).string());
  }
  for (const ServerConfig& config : configs.servers) {
    if (!has_serial(config.credentials)) continue;
    return make_failure("certificate {} is that of server {}; renew it, or remove the server, first", text,
                        std::to_underlying(config.server));
  }
  if (!is_present(get_records_directory(directory) / (text + ".pem")))
    return make_failure("certificate {} was not issued from {}", text, directory.string());
  return {};
}

/// Returns the servers that did not answer, once all the others have revoked `serials`.
std::optional<std::vector<std::uint32_t>> find_silent_servers(const MembershipReplies& replies,
                                                              const std::vector<CertificateSerial>& serials) {
  std::vector<std::uint32_t> silent_servers;
  for (const auto& [server, membership] : replies.answers) {
    if (!membership) {
      silent_servers.push_back(std::to_underlying(server));
    } else if (!std::ranges::all_of(serials, std::bind_front(&Membership::is_revoked, &*membership))) {
      return std::nullopt;
    }
  }
  return silent_servers;
}

}  // namespace

OrError<CertificateSerial> record_certificate(const std::filesystem::path& directory,
                                              const std::string& certificate) {
  const auto principal = parse_principal(certificate);
  if (!principal) return std::unexpected(principal.error());
  const std::filesystem::path records = get_records_directory(directory);
  if (auto created = create_directory_tree(records); !created) return std::unexpected(created.error());
  const std::filesystem::path path = records / (format_serial(principal->serial) + ".pem");
  if (read_file(path) == certificate) return principal->serial;
  // Concurrent commands may record the same certificate, so each needs its own temporary file.
  const std::string temporary_path = fmt::format("{}.{:016x}", path.string(), read_random_seed());
  OrError<> written = replace_file(temporary_path, certificate, public_file_mode);
  if (written && std::rename(temporary_path.c_str(), path.c_str()) != 0)
    written = make_file_failure("write", path);
  if (written) written = sync_parent_directory(path);
  if (!written) return std::unexpected(written.error());
  return principal->serial;
}

OrError<CertificateSerial> issue_client_certificate(const std::filesystem::path& directory,
                                                    const Principal& principal,
                                                    const std::filesystem::path& output_path) {
  if (auto valid = validate_principal(principal); !valid) return std::unexpected(valid.error());
  if (is_present(output_path)) return make_failure("{} already exists", output_path.string());
  if (access(std::filesystem::absolute(output_path).parent_path().c_str(), W_OK) != 0)
    return make_file_failure("create", output_path);
  const auto config = read_client_config(get_client_config_path(directory));
  if (!config) return std::unexpected(config.error());
  return issue_into_config(directory, principal, *config, output_path, write_client_config);
}

OrError<CertificateSerial> renew_server_certificate(const std::filesystem::path& directory,
                                                    std::uint32_t server) {
  const std::filesystem::path server_directory = get_server_directory(directory, server);
  const std::filesystem::path path = get_server_config_path(server_directory);
  const auto config = read_server_config(path);
  if (!config) return std::unexpected(config.error());
  auto serial = issue_into_config(directory, {Role::server, get_server_certificate_name(config->server)},
                                  *config, path, write_server_config);
  const auto process = ServerProcess::find_server(server_directory);
  if (!serial || !process) return serial;
  if (auto sent = process->send_signal(SIGHUP); !sent) return std::unexpected(sent.error());
  return serial;
}

OrError<std::vector<CertificateRecord>> list_certificates(const std::filesystem::path& directory) {
  const auto configs = read_cluster_configs(directory);
  if (!configs) return std::unexpected(configs.error());
  const auto principals = read_principals(directory, *configs);
  if (!principals) return std::unexpected(principals.error());
  std::vector<CertificateRecord> records;
  for (const auto& [serial, principal] : *principals)
    records.push_back({principal, configs->current_map.membership.is_revoked(serial)});
  std::ranges::sort(records, {}, [](const CertificateRecord& record) {
    return std::tie(record.principal.role, record.principal.name, record.principal.serial);
  });
  return records;
}

OrError<std::vector<std::uint32_t>> revoke_certificates(const std::filesystem::path& directory,
                                                        const std::vector<CertificateSerial>& serials) {
  const auto configs = read_cluster_configs(directory);
  if (!configs) return std::unexpected(configs.error());
  for (const CertificateSerial serial : serials) {
    if (auto checked = check_revocable(directory, *configs, serial); !checked)
      return std::unexpected(checked.error());
  }
  CallBody call = StatusCall{};
  if (auto replies = refresh_membership(directory, call, BootClock::now() + first_contact_timeout); !replies)
    return std::unexpected(replies.error());
  for (const TimePoint deadline = BootClock::now() + revocation_timeout; BootClock::now() < deadline;
       std::this_thread::sleep_for(poll_interval)) {
    const auto replies = refresh_membership(directory, call, deadline);
    if (!replies) return std::unexpected(replies.error());
    if (auto silent_servers = find_silent_servers(*replies, serials)) return std::move(*silent_servers);
    const MembershipChange change{.base_version = replies->newest.version, .revoked_certificates = serials};
    const auto next = begin_change(replies->newest, change);
    if (!next) return std::unexpected(next.error());
    const bool is_needed = next->revoked_certificates != replies->newest.revoked_certificates;
    call = is_needed ? CallBody{ChangeMembershipCall{change}} : StatusCall{};
  }
  return make_failure(
      "not every running server enforces the revocation after {} s; it needs a quorum, so repeat the command",
      revocation_timeout.count());
}

}  // namespace fieldlock
