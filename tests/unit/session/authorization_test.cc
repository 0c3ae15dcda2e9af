// These clients send what the library would have restricted.

#include <gmock/gmock.h>

#include "common/base/acl_rules.h"
#include "fieldlock/acl.h"
#include "server/session/authorization.h"
#include "server/session/handle_signer.h"
#include "server/session/restricted_reads.h"
#include "unit/session/session_fixture.h"

namespace fieldlock {
namespace {

class AuthorizationTest : public SessionFixture {
 public:
  /// Returns a mutation of client id 1 as the authority receives it.
  Mutation forward_mutation(ConnectionId connection, Principal principal, Credentials credentials) {
    server->handle_client_connect(connection, std::move(principal));
    send(connection, Hello{protocol_version, ClientId{1}});
    start_call(connection, Mutation{.client = ClientId{1},
                                    .sequence = 1,
                                    .credentials = std::move(credentials),
                                    .target = {file},
                                    .operation = UnlockOperation{Groups::size}});
    return std::get<ShardMutation>(take_request().message.body).mutation;
  }

  /// Starts the server's first restricted call, with a signature of `file`.
  void start_signed_call(ConnectionId connection, CertificateSerial serial, CallBody body) {
    const HandleKey key{std::string(HandleKey::byte_count, 'k')};
    HandleSigner signer;
    signer.set_key(key);
    send(connection, Call{.call_id = 1,
                          .timeout_ms = 30'000,
                          .body = std::move(body),
                          .handles = {signer.sign_handle(serial, file, 0)}});
    answer_request(key);
  }

  static std::vector<Xattr> filter_xattrs(const Principal& principal, OwnershipGroup ownership) {
    InodeRead read{.value = {.attributes = {file, FileType::file, ownership},
                             .xattrs = {{{"trusted.key", "secret"}, {"user.key", "value"}}}}};
    hide_xattrs(principal, read);
    return read.value.xattrs.value();
  }
};

TEST_F(AuthorizationTest, RestrictsAssertedCredentials) {
  const auto forward_credentials = [this](std::uint64_t connection, Principal principal) {
    return encode(
        forward_mutation(ConnectionId{connection}, std::move(principal), {0, 0, {5, 0}}).credentials);
  };
  EXPECT_EQ(forward_credentials(1, {Role::admin}), encode(Credentials{0, 0, {5, 0}}));
  EXPECT_EQ(forward_credentials(2, {Role::compute_node}),
            encode(Credentials{anonymous_id, anonymous_id, {5, anonymous_id}}));
  EXPECT_EQ(forward_credentials(3, {.role = Role::single_user, .user = {7, 8, {9}}}),
            encode(Credentials{7, 8, {9}}));
}

TEST_F(AuthorizationTest, AComputeNodeReadsTheXattrsThatAnAclOpensToAnyUser) {
  const auto read_value = [](std::string_view acl) {
    OwnershipGroup ownership;
    store_acl(ownership, AclKind::access, normalize_acl(parse_acl(acl).value()));
    return filter_xattrs({Role::compute_node}, ownership).at(0).value;
  };
  EXPECT_EQ(read_value("u::rw,u:7:r,g::-,o::-"), "value");
  EXPECT_EQ(read_value("u::rw,g:7:r,g::-,o::-"), "value");
  EXPECT_EQ(read_value("u::rw,u:1:-,u:65534:-,g:2:-,g::r,o::r"), "value");
  EXPECT_EQ(read_value("u::rw,u:7:w,g:0:r,g::r,o::-"), "");
}

TEST_F(AuthorizationTest, BindsTheClientIdToTheCertificate) {
  const auto forward_id = [this](std::uint64_t connection, std::uint64_t serial) {
    return forward_mutation(ConnectionId{connection}, {Role::compute_node, "", CertificateSerial{serial}}, {})
        .client;
  };
  const ClientId first = forward_id(1, 10);
  EXPECT_EQ(forward_id(2, 10), first);
  EXPECT_NE(forward_id(3, 11), first);
}

TEST_F(AuthorizationTest, RejectsAdministrativeCallsOfOtherRoles) {
  std::uint64_t connection_count = 0;
  for (const Role role : {Role::single_user, Role::compute_node}) {
    for (const CallBody& body :
         std::vector<CallBody>{StatusCall{}, DeclareLostCall{{ServerId{2}}}, ChangeMembershipCall{}}) {
      const ConnectionId connection{++connection_count};
      connect(connection, {.role = role, .is_root_squashed = false});
      start_call(connection, body);
      EXPECT_THAT(clients[connection].get_last<Rejection>().reason, testing::HasSubstr("admin certificate"));
      EXPECT_TRUE(clients[connection].get_all<CallResult>().empty());
    }
  }
  EXPECT_EQ(counters.get("test.declared_lost"), 0U);
}

TEST_F(AuthorizationTest, OnlyAnAdminReadsOrBindsTheIdentity) {
  for (const Role role : {Role::single_user, Role::compute_node})
    EXPECT_FALSE(is_call_permitted({.role = role}, IdentityCall{}));
  EXPECT_TRUE(is_call_permitted({.role = Role::admin}, IdentityCall{}));
}

TEST_F(AuthorizationTest, HidesXattrValuesThatTheRoleCannotRead) {
  const std::vector<Xattr> visible{{"user.key", "value"}};
  const std::vector<Xattr> hidden{{"user.key", ""}};
  const Principal user{.role = Role::single_user, .user = {7, 8}};
  EXPECT_EQ(filter_xattrs(user, {1, 8, 0640}), visible);
  EXPECT_EQ(filter_xattrs(user, {1, 1, 0640}), hidden);
  EXPECT_EQ(filter_xattrs({Role::compute_node}, {1, 1, 0600}), visible);
  EXPECT_EQ(filter_xattrs({Role::compute_node}, {0, 1, 0640}), visible);
  EXPECT_EQ(filter_xattrs({Role::compute_node}, {0, 0, 0640}), hidden);
}

TEST_F(AuthorizationTest, RevocationClosesASessionAndHonorsItsLease) {
  connect(client, {Role::compute_node, "", CertificateSerial{5}});
  connect(other_client, {Role::compute_node, "", CertificateSerial{6}});
  start_signed_call(client, CertificateSerial{5}, ReadCall{{}, {file}, {Groups::ownership}});
  answer_read(file);
  ASSERT_EQ(get_last_value(client).granted, Groups::ownership);
  const TimePoint lease_end = clients[client].get_lease_end();
  cluster_map.membership.revoked_certificates = {CertificateSerial{5}};
  server->handle_membership_change();
  EXPECT_EQ(clients[client].get_last<Rejection>().cause, RejectionCause::revoked_certificate);
  EXPECT_TRUE(clients[client].is_closed);
  EXPECT_FALSE(clients[other_client].is_closed);

  const std::uint64_t recall_id = recall(file);
  advance_time(2 * lease_duration);
  EXPECT_GE(completion_times.at(recall_id), lease_end);
}

TEST_F(AuthorizationTest, AnUnknownRevocationGivesRetryOnlyForACallThatChangedNothing) {
  connect(client);
  for (const ServerId server : {ServerId{1}, ServerId{2}}) get_mesh(server).set_revocation_count(1);
  start_call(client, IdentityCall{NamespaceEpoch{1}, DataDirectoryId{1}});
  answer_request(IdentityResult{});
  EXPECT_EQ(clients[client].get_last_result<IdentityResult>().status, Status::unknown);
  start_call(client, IdentityCall{});
  answer_request(IdentityResult{});
  EXPECT_EQ(clients[client].get_last_result<IdentityResult>().status, Status::retry);
}

}  // namespace
}  // namespace fieldlock
