#include "server/mesh/mesh_endpoint.h"

#include <array>
#include <bit>
#include <boost/endian/buffers.hpp>
#include <cstring>

#include "common/base/check.h"
#include "server/mesh/mesh.h"

namespace fieldlock {
namespace {

/// Follows the tag of a message. Its size is fixed, because it is completed after the body is encoded.
struct Envelope {
  LoopId source;
  boost::endian::little_uint16_buf_t address;
  boost::endian::little_uint32_buf_t body_bytes;
};

struct MessageHeader {
  MessageTag tag;
  Envelope envelope;
};
static_assert(sizeof(MessageHeader) == 8);

enum class RecordKind : std::uint8_t {
  received_message,  ///< From `server`; `argument` is the sender's incarnation.
  outgoing_message,  ///< To `server`; `argument` is its maximum delay in nanoseconds.
  action,
};

/// Starts a record of a batch. The body of its message follows.
struct RecordHeader {
  RecordKind kind;
  boost::endian::little_uint16_buf_t server;
  boost::endian::little_uint64_buf_t argument;
  MessageHeader message;
};
static_assert(alignof(RecordHeader) == 1, "no padding separates the envelope from the body");

template <class Header>
void append_header(std::string& buffer, const Header& header) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(Header)>>(header);
  buffer.append(bytes.data(), bytes.size());
}

template <class Header>
Header read_header(const char* bytes) {
  Header header{};
  std::memcpy(&header, bytes, sizeof(header));
  return header;
}

void begin_record(std::string& records, RecordKind kind, ServerId server, std::uint64_t argument,
                  const MessageHeader& message) {
  RecordHeader header{};
  header.kind = kind;
  header.server = std::to_underlying(server);
  header.argument = argument;
  header.message = message;
  append_header(records, header);
}

}  // namespace

MeshEndpoint::MeshEndpoint(Scheduler& scheduler, Peer self, std::uint32_t server_count)
    : scheduler_(scheduler),
      self_(self),
      shared_(std::make_shared<SharedState>(server_count)),
      outgoing_batches_(1) {
  shared_->endpoints.push_back(this);
}

MeshEndpoint::MeshEndpoint(Scheduler& scheduler, Mesh& mesh, LoopId loop)
    : scheduler_(scheduler),
      self_{mesh.self_.server, mesh.self_.incarnation, loop},
      shared_(mesh.shared_),
      outgoing_batches_(shared_->layout.loop_count) {
  check(std::exchange(shared_->endpoints.at(std::to_underlying(loop)), this) == nullptr,
        "a loop has one endpoint");
}

Mesh& MeshEndpoint::get_mesh() {
  check(self_.loop == peer_loop, "only the peer loop uses the mesh");
  return static_cast<Mesh&>(*this);  // NOLINT(cppcoreguidelines-pro-type-static-cast-downcast)
}

LoopId MeshEndpoint::resolve_address(std::uint16_t address) const {
  if (address < first_shard_address) return static_cast<LoopId>(address);
  return shared_->layout.get_shard_loop(static_cast<ShardId>(address - first_shard_address));
}

std::string& MeshEndpoint::begin_message(ServerId server, std::uint16_t address, MessageTag tag,
                                         Duration max_delay) {
  const Channel channel = tag.get_channel();
  MessageHeader header{};
  header.tag = tag;
  header.envelope.source = self_.loop;
  header.envelope.address = address;
  if (server == self_.server) {
    const LoopId loop = resolve_address(address);
    std::string& records =
        outgoing_batches_.at(std::to_underlying(loop == all_loops ? self_.loop : loop)).records;
    begin_record(records, RecordKind::received_message, server, std::to_underlying(self_.incarnation),
                 header);
    return records;
  }
  if (self_.loop != peer_loop) {
    check(has_envelope(channel), "only the peer loop sends on the replication and relay channels");
    std::string& records = outgoing_batches_[std::to_underlying(peer_loop)].records;
    begin_record(records, RecordKind::outgoing_message, server, max_delay.count(), header);
    return records;
  }
  std::string& outbox = get_mesh().prepare_outbox(server, max_delay);
  if (has_envelope(channel)) {
    append_header(outbox, header);
  } else {
    outbox.push_back(tag.get_byte());
  }
  return outbox;
}

void MeshEndpoint::end_message(std::string& buffer, std::size_t body_offset) {
  char* const envelope_bytes = buffer.data() + body_offset - sizeof(Envelope);
  auto envelope = read_header<Envelope>(envelope_bytes);
  envelope.body_bytes = static_cast<std::uint32_t>(buffer.size() - body_offset);
  std::memcpy(envelope_bytes, &envelope, sizeof(envelope));
  const bool is_local_broadcast = envelope.address.value() == std::to_underlying(all_loops) &&
                                  &buffer == &outgoing_batches_[std::to_underlying(self_.loop)].records;
  if (!is_local_broadcast) return;
  for (Batch& batch : outgoing_batches_) {
    if (&batch.records != &buffer) batch.records.append(buffer, body_offset - sizeof(RecordHeader));
  }
}

void MeshEndpoint::post(LoopId loop, Action action) {
  Batch& batch = outgoing_batches_.at(std::to_underlying(loop));
  begin_record(batch.records, RecordKind::action, {}, 0, {});
  batch.actions.push_back(std::move(action));
}

bool MeshEndpoint::route_message(Peer sender, MessageTag tag, Decoder& decoder, const Handler& handler) {
  const std::string_view input = decoder.get_remainder();
  if (input.size() < sizeof(Envelope)) return false;
  const auto envelope = read_header<Envelope>(input.begin());
  const std::string_view body = input.substr(sizeof(Envelope), envelope.body_bytes.value());
  if (body.size() != envelope.body_bytes.value() || std::to_underlying(envelope.source) >= max_loop_count)
    return false;
  decoder = Decoder{input.substr(sizeof(Envelope) + body.size())};
  sender.loop = envelope.source;
  const auto forward_to = [&](Batch& batch) {
    begin_record(batch.records, RecordKind::received_message, sender.server,
                 std::to_underlying(sender.incarnation), {tag, envelope});
    batch.records.append(body);
  };
  const LoopId loop = resolve_address(envelope.address.value());
  if (loop == all_loops) {
    for (std::size_t index = 1; index < outgoing_batches_.size(); ++index)
      forward_to(outgoing_batches_[index]);
  } else if (loop != peer_loop) {
    // A loop that does not exist belonged to an earlier incarnation.
    if (std::to_underlying(loop) < outgoing_batches_.size())
      forward_to(outgoing_batches_[std::to_underlying(loop)]);
    return true;
  }
  Decoder body_decoder{body, tag.get_version()};
  return handler(sender, tag.get_channel(), body_decoder) && body_decoder.is_at_end();
}

bool MeshEndpoint::deliver_local(const Handler& handler) {
  Batch& own_batch = outgoing_batches_[std::to_underlying(self_.loop)];
  if (incoming_batches_.empty() && own_batch.records.empty()) return false;
  for (Batch& batch : incoming_batches_) deliver_batch(batch, handler);
  incoming_batches_.clear();
  std::swap(delivered_batch_, own_batch);
  deliver_batch(delivered_batch_, handler);
  delivered_batch_.records.clear();
  delivered_batch_.actions.clear();
  return true;
}

void MeshEndpoint::deliver_batch(Batch& batch, const Handler& handler) {
  std::size_t action_count = 0;
  for (std::string_view records = batch.records; !records.empty();) {
    const auto header = read_header<RecordHeader>(records.begin());
    const ServerId server{header.server.value()};
    const auto& [tag, envelope] = header.message;
    const std::string_view record = records.substr(0, sizeof(header) + envelope.body_bytes.value());
    records.remove_prefix(record.size());
    if (header.kind == RecordKind::action) {
      std::exchange(batch.actions[action_count++], nullptr)();
    } else if (header.kind == RecordKind::outgoing_message) {
      get_mesh()
          .prepare_outbox(server, Duration{header.argument.value()})
          .append(record.substr(sizeof(header) - sizeof(MessageHeader)));
    } else {
      Decoder decoder{record.substr(sizeof(header)), tag.get_version()};
      // A malformed message of another server is dropped.
      check(handler({server, Incarnation{header.argument.value()}, envelope.source}, tag.get_channel(),
                    decoder) ||
                server != self_.server,
            "a server's messages to itself are well-formed");
    }
  }
}

void MeshEndpoint::flush_to_loops() {
  constexpr std::size_t max_reserved_bytes = std::size_t{64} << 10U;
  // The rounds of different loops have no common phase, so a proposal waits for both. Those of a shard loop
  // are therefore shorter.
  constexpr int shard_round_count_per_round = 2;
  if (!is_round_due()) {
    round_clock_.request_round();
  } else if (self_.loop != peer_loop && !outgoing_batches_[std::to_underlying(peer_loop)].actions.empty()) {
    round_clock_.record_round(get_round_interval() / shard_round_count_per_round);
  }
  for (std::size_t index = 0; index < outgoing_batches_.size(); ++index) {
    Batch& outgoing = outgoing_batches_[index];
    const std::size_t byte_count = outgoing.records.size();
    if (byte_count == 0 || index == std::to_underlying(self_.loop)) continue;
    shared_->post_to_loop(static_cast<LoopId>(index), [destination = shared_->endpoints[index],
                                                       batch = std::exchange(outgoing, {})]() mutable {
      destination->incoming_batches_.push_back(std::move(batch));
    });
    outgoing.records.reserve(std::min(2 * byte_count, max_reserved_bytes));
  }
}

TimePoint MeshEndpoint::get_last_receive_time(ServerId server) const {
  return server == self_.server ? scheduler_.get_time() : get_link(server).last_receive_time.load();
}

void MeshEndpoint::set_loop_delays(Duration delay, Duration read_delay) {
  loop_delay_.store(delay);
  loop_read_delay_.store(read_delay);
  if (self_.loop != peer_loop) return;
  set_own_delays(combine_loop_delays(&MeshEndpoint::loop_delay_),
                 combine_loop_delays(&MeshEndpoint::loop_read_delay_));
}

Duration MeshEndpoint::combine_loop_delays(Published<Duration> MeshEndpoint::* loop_delay) const {
  Duration delay = (this->*loop_delay).load();
  // A session loop delays only its own sessions, so session loops count once all of them are slow.
  Duration min_session_delay = Duration::max();
  for (const MeshEndpoint* endpoint : shared_->endpoints) {
    if (std::ranges::binary_search(shared_->layout.session_loops, endpoint->self_.loop)) {
      min_session_delay = std::min(min_session_delay, (endpoint->*loop_delay).load());
    } else {
      delay = std::max(delay, (endpoint->*loop_delay).load());
    }
  }
  return std::max(delay, min_session_delay);
}

bool MeshEndpoint::is_superseded(Peer peer) const {
  const Incarnation latest = get_link(peer.server).incarnation.load();
  return latest != Incarnation{} && latest != peer.incarnation;
}

std::uint32_t MeshEndpoint::get_recent_request_epoch() const {
  const TimePoint update_time =
      std::max(shared_->epoch_confirmation_time.load(), shared_->epoch_adoption_time.load());
  return update_time >= scheduler_.get_time() - max_recent_epoch_age ? get_request_epoch() : 0;
}

void MeshEndpoint::raise_request_epoch(std::uint32_t epoch) {
  std::uint32_t current = shared_->request_epoch;
  while (current < epoch && !shared_->request_epoch.compare_exchange_weak(current, epoch)) {
  }
}

}  // namespace fieldlock
