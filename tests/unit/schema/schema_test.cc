// Fails when an encoding changes without a new version. docs/design/versions.md says how to change one.

#include "unit/schema/schema.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "common/protocol/client_messages.h"
#include "common/protocol/grant_messages.h"
#include "common/protocol/inspection_messages.h"
#include "common/protocol/shard_messages.h"
#include "mount/handover/handover_messages.h"
#include "server/maintenance/maintenance_messages.h"
#include "server/mesh/detour_frame.h"
#include "server/mesh/relay_messages.h"
#include "server/namespace/collection_rows.h"
#include "server/namespace/extent_rows.h"
#include "server/namespace/rows.h"
#include "server/replication/replication_messages.h"

namespace fieldlock {
namespace {

template <class... Requests>
void add_results(Schema& schema, std::type_identity<std::variant<Requests...>> type);

template <class Request>
void add_result(Schema& schema) {
  if constexpr (std::same_as<Request, ImageRequest>) {
    add_results(schema, std::type_identity<decltype(ImageRequest::query)>{});
  } else {
    schema.add_types<typename Request::Result>(Schema::get_type_name<Request>() + "::Result");
  }
}

template <class... Requests>
void add_results(Schema& schema, std::type_identity<std::variant<Requests...>> /*type*/) {
  (add_result<Requests>(schema), ...);
}

/// These are encoded without a version.
void add_unversioned_types(Schema& schema) {
  schema.add_types<Hello, Welcome, Rejection, DetourFrame, ClusterVersions>("connection set-up");
  schema.add_types<mount::HandoverGreeting, mount::HandoverVersion>("handover set-up");
  schema.add_types<InodeRow, LinkRow, StoredRemoval, ExplicitHold, PartRow, DirectoryRow, PreparedRow,
                   EntryRow, ResultRow, Layout, NamespaceIdentity, MapState, ChunkRow, ObjectRow, NamelessRow,
                   DeadBaseRow, Pin, Lineage, SweepRow, TokenRow>("rows");
}

std::string format_schema(std::uint32_t version) {
  Schema schema{version};
  schema.add_types<ClientMessage>("client messages");
  schema.add_types<ServerMessage>("server messages");
  schema.add_types<ReplicationMessage, ShardRequest, ShardReply, HolderMessage, IssuerMessage,
                   InspectionMessage, RelayMessage>("mesh channels");
  schema.add_types<MaintenanceRequest>("maintenance requests");
  add_results(schema, std::type_identity<MaintenanceRequest>{});
  schema.add_types<mount::MountDescription, mount::HandoverRequest, mount::HandoverState>(
      "handover messages");
  add_unversioned_types(schema);
  return schema.format_text();
}

std::string get_schema_path(std::uint32_t version) {
  return fmt::format("{}/version-{}.txt", SCHEMA_DIRECTORY, version);
}

TEST(Schema, EachVersionHasItsRecordedEncodings) {
  if (std::getenv("FIELDLOCK_UPDATE_SCHEMA") != nullptr)  // NOLINT(concurrency-mt-unsafe)
    std::ofstream{get_schema_path(protocol_version)} << format_schema(protocol_version);
  for (std::uint32_t version = std::max(first_negotiated_version, oldest_client_version - 1);
       version <= protocol_version; ++version) {
    std::stringstream recorded;
    recorded << std::ifstream{get_schema_path(version)}.rdbuf();
    EXPECT_EQ(format_schema(version), recorded.str())
        << "If version " << version << " is unreleased, build the target update-schema.";
  }
}

TEST(Schema, UnversionedTypesHaveNoVersionedPart) {
  Schema earliest{0};
  Schema latest{latest_version};
  add_unversioned_types(earliest);
  add_unversioned_types(latest);
  EXPECT_EQ(earliest.format_text(), latest.format_text());
}

}  // namespace
}  // namespace fieldlock
