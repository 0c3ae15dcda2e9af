#include "server/mesh/mesh.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace fieldlock {
namespace {

constexpr Duration request_epoch_duration = 1s;
/// The epoch stops this long after confirm_request_epoch, which bounds its regression at a restart of all
/// servers.
constexpr Duration epoch_confirmation_timeout = 10s;
/// After a long pause, the frames that arrive within this time may have waited in a socket.
constexpr Duration stale_frame_duration = 1s;
/// An outbox of this size is sent without waiting for the flush, which keeps frames below their limit.
constexpr std::size_t max_outbox_bytes = std::size_t{1} << 20U;
constexpr std::size_t max_remembered_incarnation_count = 16;
/// A write takes three round trips of links, and most of them take less than twice the average.
constexpr int round_trip_count_per_reply = 6;
/// A round with this many messages takes a whole interval, however large the cluster is.
constexpr std::size_t max_full_round_message_count = 15;

}  // namespace

Mesh::Mesh(Scheduler& scheduler, Transport& transport, Peer self, std::uint32_t server_count,
           RelayRoutes* relays, Detours* detours, const RoundOptions& options)
    : MeshEndpoint(scheduler, self, server_count),
      transport_(transport),
      relays_(relays),
      detours_(detours),
      peers_(server_count),
      options_(options),
      round_trips_(server_count) {
  schedule_epoch_advance();
}

void Mesh::configure_loops(LoopLayout layout, LoopPoster post_to_loop) {
  outgoing_batches_.resize(layout.loop_count);
  shared_->endpoints.resize(layout.loop_count);
  shared_->layout = std::move(layout);
  shared_->post_to_loop = std::move(post_to_loop);
}

std::string& Mesh::prepare_outbox(ServerId server, Duration max_delay) {
  PeerState& peer = peers_.at(std::to_underlying(server));
  if (peer.outbox.size() >= max_outbox_bytes && !relay_frame(server)) send_frame(server);
  if (peer.outbox.empty()) {
    append_encoded(peer.outbox,
                   FrameHeader{self_.incarnation, ++peer.sent_frame_count, peer.gap_count,
                               get_request_epoch(), get_delay(self_.server), get_read_delay(self_.server),
                               get_round_trip(self_.server), revocation_count_});
    if (detours_ != nullptr) detours_->record_sent_frame(server);
  }
  if (peer.send_deadline == TimePoint::max()) pending_servers_.push_back(server);
  ++sent_message_count_;
  if (relays_ != nullptr) relays_->record_message(server);
  peer.send_deadline = std::min(peer.send_deadline, scheduler_.get_time() + max_delay);
  return peer.outbox;
}

void Mesh::send_frame(ServerId server) {
  PeerState& peer = peers_[std::to_underlying(server)];
  if (peer.outbox.empty()) return;  // It was relayed.
  round_trips_.append_trailer(server, scheduler_.get_time(), peer.outbox);
  if (detours_ != nullptr) {
    detours_->send_frame(server, peer.outbox);
  } else {
    transport_.send_to_server(server, peer.outbox);
  }
  peer.outbox.clear();
  peer.has_relay_message = false;
}

void Mesh::flush() {
  if (!is_round_due()) return round_clock_.request_round();
  if (relays_ != nullptr) prepare_relayed_frames();
  TimePoint next_deadline = TimePoint::max();
  const std::size_t sent_count = std::erase_if(pending_servers_, [&](ServerId server) {
    PeerState& peer = peers_[std::to_underlying(server)];
    if (peer.send_deadline > scheduler_.get_time()) {
      next_deadline = std::min(next_deadline, peer.send_deadline);
      return false;
    }
    send_frame(server);
    peer.send_deadline = TimePoint::max();
    return true;
  });
  if (sent_count > 0) end_round();
  if (!pending_servers_.empty()) round_clock_.request_round(next_deadline);
}

void Mesh::end_round() {
  const bool is_relaying = relays_ != nullptr && relays_->is_relaying();
  const Duration round_trip = round_trips_.get_median();
  const Duration interval = options_.get_interval(round_trip, is_relaying);
  // A few acknowledgements must not delay all other messages. Counting frames instead would shorten the
  // rounds of a loaded server too, which has urgent messages for only half of its peers.
  const std::uint64_t full_count =
      std::clamp<std::size_t>(known_peer_count_, 1, max_full_round_message_count);
  const std::uint64_t message_count =
      sent_message_count_ - std::exchange(charged_message_count_, sent_message_count_);
  round_clock_.record_round(
      interval, static_cast<double>(std::min(message_count, full_count)) / static_cast<double>(full_count));
  if (round_trip > 0s) set_own_round_trip(round_trip);
  shared_->round_interval.store(interval);
  shared_->reply_allowance.store(is_relaying ? round_trip_count_per_reply * (round_trip + interval / 2) : 0s);
}

bool Mesh::accept_header(ServerId server, const FrameHeader& header) {
  PeerState& peer = peers_[std::to_underlying(server)];
  LinkSummary& link = get_link(server);
  auto position = std::ranges::find(peer.inbound, header.incarnation, &Inbound::incarnation);
  if (position != peer.inbound.end() && header.sequence <= position->sequence) return false;
  if (peer.inbound.empty()) ++known_peer_count_;
  const bool is_latest = position != peer.inbound.end() && position + 1 == peer.inbound.end();
  if (!is_latest || header.sequence != position->sequence + 1) {
    ++peer.gap_count;
    link.loss_generation.store(link.loss_generation.load() + 1);
  }
  if (std::exchange(peer.reported_gap_count, header.gap_count) != header.gap_count)
    link.loss_generation.store(link.loss_generation.load() + 1);
  if (position != peer.inbound.end()) peer.inbound.erase(position);
  if (peer.inbound.size() == max_remembered_incarnation_count) peer.inbound.erase(peer.inbound.begin());
  peer.inbound.push_back({header.incarnation, header.sequence});
  link.incarnation.store(header.incarnation);
  link.last_receive_time.store(scheduler_.get_time());
  link.delay.store(header.delay);
  link.read_delay.store(header.read_delay);
  link.round_trip.store(header.round_trip);
  return true;
}

bool Mesh::receive(ServerId server, std::string_view frame, const Handler& handler) {
  if (detours_ == nullptr || !Detours::is_detour_frame(frame))
    return receive_frame(server, frame, Path::direct, handler);
  return detours_->receive_frame(server, frame, [&](ServerId origin, std::string_view payload) {
    return receive_frame(origin, payload, Path::detour, handler);
  });
}

bool Mesh::receive_frame(ServerId server, std::string_view frame, Path path, const Handler& handler) {
  // A relayed frame is part of another, whose trailer measures the link.
  const std::size_t trailer_bytes = path == Path::relayed ? 0 : RoundTripMeter::trailer_bytes;
  if (frame.size() < trailer_bytes) return false;
  Decoder decoder{frame.substr(0, frame.size() - trailer_bytes)};
  FrameHeader header;
  if (std::to_underlying(server) >= peers_.size() || server == self_.server || !decoder.read(header))
    return false;
  if (!accept_header(server, header)) return true;
  const Duration round_trip = path == Path::direct
                                  ? round_trips_.record_trailer(server, scheduler_.get_time(),
                                                                frame.substr(frame.size() - trailer_bytes))
                                  : Duration{};
  if (detours_ != nullptr) {
    detours_->record_received_frame(server, path == Path::direct);
    SlowLinks& slow_links = detours_->get_slow_links();
    slow_links.record_bytes(server, frame.size());
    if (round_trip >= SlowLinks::slow_round_trip) slow_links.record_slow_frame(server);
  }
  if (header.revocation_count > get_peer_revocation_count())
    shared_->peer_revocation_count = header.revocation_count;
  if (header.request_epoch > get_request_epoch()) {
    raise_request_epoch(header.request_epoch);
    schedule_epoch_advance();
    if (scheduler_.get_time() >= stale_frame_end_time_)
      shared_->epoch_adoption_time.store(scheduler_.get_time());
  }
  return dispatch({server, header.incarnation}, decoder, path, handler);
}

bool Mesh::dispatch(Peer sender, Decoder& decoder, Path path, const Handler& handler) {
  while (!decoder.is_at_end()) {
    const std::string_view input = decoder.get_remainder();
    const MessageTag tag{input.front()};
    if (!tag.is_valid()) return false;
    // A server with an old disk learns the version here, before the membership.
    raise_send_version(tag.get_version());
    decoder = Decoder{input.substr(1), tag.get_version()};
    const Channel channel = tag.get_channel();
    bool is_valid = false;
    if (has_envelope(channel)) {
      is_valid = route_message(sender, tag, decoder, handler);
    } else if (channel == Channel::relay) {
      is_valid = path != Path::relayed && receive_relay_message(sender.server, decoder, handler);
    } else {
      is_valid = handler(sender, channel, decoder);
    }
    if (!is_valid) return false;
  }
  return true;
}

void Mesh::schedule_epoch_advance() {
  const TimePoint now = scheduler_.get_time();
  if (now - std::exchange(epoch_timer_start_time_, now) > max_recent_epoch_age)
    stale_frame_end_time_ = now + stale_frame_duration;
  epoch_timer_ = {
      scheduler_, request_epoch_duration, [this, epoch = get_request_epoch() + 1] {
        if (shared_->epoch_confirmation_time.load() >= scheduler_.get_time() - epoch_confirmation_timeout)
          raise_request_epoch(epoch);
        schedule_epoch_advance();
      }};
}

}  // namespace fieldlock
