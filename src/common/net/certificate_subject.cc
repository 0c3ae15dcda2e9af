#include "common/net/certificate_subject.h"

#include <fmt/format.h>

#include <sstream>

#include "common/base/check.h"

namespace fieldlock {
namespace {

constexpr std::string_view unsquashed_description = "no-root-squash";

/// Returns an empty string if the subject lacks the attribute.
std::string read_attribute(const X509* certificate, int identifier) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, identifier, -1);
  if (index < 0) return {};
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
          static_cast<std::size_t>(ASN1_STRING_length(text))};
}

/// `text` is the uid, the gid and the supplementary gids, separated by spaces.
std::optional<Credentials> parse_user(const std::string& text) {
  std::vector<std::uint32_t> ids;
  std::istringstream input{text};
  for (std::uint32_t id = 0; input >> id;) ids.push_back(id);
  if (!input.eof() || ids.size() < 2) return std::nullopt;
  return Credentials{ids[0], ids[1], {ids.begin() + 2, ids.end()}};
}

std::string format_user(const Credentials& user) {
  std::string text = fmt::format("{} {}", user.uid, user.gid);
  for (const std::uint32_t gid : user.supplementary_gids) text += fmt::format(" {}", gid);
  return text;
}

}  // namespace

void add_subject_attribute(X509* certificate, int identifier, std::string_view text) {
  check(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), identifier, MBSTRING_UTF8,
                                   reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()), -1, 0) == 1,
        "OpenSSL adds an attribute to a subject");
}

void write_subject(X509* certificate, const Principal& principal) {
  if (principal.role == Role::server)
    return add_subject_attribute(certificate, NID_commonName, principal.name);
  add_subject_attribute(certificate, NID_commonName, get_role_name(principal.role));
  add_subject_attribute(certificate, NID_organizationalUnitName, principal.name);
  if (principal.role == Role::single_user)
    add_subject_attribute(certificate, NID_description, format_user(principal.user));
  if (principal.role == Role::compute_node && !principal.is_root_squashed)
    add_subject_attribute(certificate, NID_description, unsquashed_description);
}

std::optional<Principal> read_principal(const X509* certificate) {
  std::uint64_t serial = 0;
  if (ASN1_INTEGER_get_uint64(&serial, X509_get0_serialNumber(certificate)) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  const std::string common_name = get_common_name(certificate);
  if (common_name.starts_with("server-"))
    return Principal{Role::server, common_name, CertificateSerial{serial}};
  const std::optional<Role> role = parse_role_name(common_name);
  if (!role) return std::nullopt;
  const std::string description = read_attribute(certificate, NID_description);
  Principal principal{.role = *role,
                      .name = read_attribute(certificate, NID_organizationalUnitName),
                      .serial = CertificateSerial{serial},
                      .is_root_squashed = description != unsquashed_description};
  if (role != Role::single_user) return principal;
  std::optional<Credentials> user = parse_user(description);
  if (!user) return std::nullopt;
  principal.user = std::move(*user);
  return principal;
}

}  // namespace fieldlock
