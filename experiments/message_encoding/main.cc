// Compares base/codec.h with protobuf. journal/message-encoding.md has the build command: the project does
// not depend on protobuf.

#include <benchmark/benchmark.h>
#include <google/protobuf/arena.h>

#include <array>

#include "call.pb.h"
#include "common/base/codec.h"
#include "common/protocol/client_messages.h"

namespace fieldlock {
namespace {

Call make_call() {
  return {.call_id = 100'000,
          .timeout_ms = 30'000,
          .body = Mutation{.client = ClientId{0x9E3779B97F4A7C15},
                           .sequence = 50'000,
                           .sequence_floor = 49'999,
                           .epoch = 10,
                           .credentials = {.uid = 1000, .gid = 1000},
                           .target = {.inode = InodeId{0x0120030000001234},
                                      .name = "cutout_tract0012_patch045_visit00012345_det101.fits.tmp"},
                           .operation = CreateOperation{.mode = 0644}}};
}

proto::Call make_proto_call() {
  const Call call = make_call();
  const auto& source = std::get<Mutation>(call.body);
  proto::Call result;
  result.set_call_id(call.call_id);
  result.set_timeout_ms(call.timeout_ms);
  proto::Mutation& mutation = *result.mutable_mutation();
  mutation.set_client(std::to_underlying(source.client));
  mutation.set_sequence(source.sequence);
  mutation.set_sequence_floor(source.sequence_floor);
  mutation.set_epoch(source.epoch);
  mutation.mutable_credentials()->set_uid(source.credentials.uid);
  mutation.mutable_credentials()->set_gid(source.credentials.gid);
  mutation.mutable_target()->set_inode(std::to_underlying(source.target.inode));
  mutation.mutable_target()->set_name(source.target.name);
  mutation.mutable_create()->set_mode(std::get<CreateOperation>(source.operation).mode);
  return result;
}

template <class Encoder>
void measure_encoding(benchmark::State& state, Encoder append_message) {
  std::string output;
  for ([[maybe_unused]] auto iteration : state) {
    output.clear();
    append_message(output);
    benchmark::DoNotOptimize(output);
  }
  state.counters["bytes"] = static_cast<double>(output.size());
}

void encode_with_codec(benchmark::State& state) {
  measure_encoding(state, [call = make_call()](std::string& output) { append_encoded(output, call); });
}

void encode_with_protobuf(benchmark::State& state) {
  measure_encoding(state, [call = make_proto_call()](std::string& output) { call.AppendToString(&output); });
}

void decode_with_codec(benchmark::State& state) {
  const std::string input = encode(make_call());
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(decode<Call>(input).value());
}

void decode_with_protobuf(benchmark::State& state) {
  const std::string input = make_proto_call().SerializeAsString();
  for ([[maybe_unused]] auto iteration : state)
    benchmark::DoNotOptimize(proto::Call{}.ParseFromString(input));
}

void decode_with_protobuf_arena(benchmark::State& state) {
  const std::string input = make_proto_call().SerializeAsString();
  alignas(std::max_align_t) std::array<char, 4096> block{};
  for ([[maybe_unused]] auto iteration : state) {
    google::protobuf::Arena arena{block.data(), block.size()};
    benchmark::DoNotOptimize(
        google::protobuf::Arena::CreateMessage<proto::Call>(&arena)->ParseFromString(input));
  }
}

BENCHMARK(encode_with_codec);
BENCHMARK(encode_with_protobuf);
BENCHMARK(decode_with_codec);
BENCHMARK(decode_with_protobuf);
BENCHMARK(decode_with_protobuf_arena);

}  // namespace
}  // namespace fieldlock

BENCHMARK_MAIN();
