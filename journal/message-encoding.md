# Message encoding

## Problem

Messages and stored records need one schema and a low cost for each call. `src/base/codec.h` encodes a plain
aggregate field by field, without tags. The alternative was protobuf 3.21.

## Measurement

The program was removed after commit f875e3d; check that commit out to run it.
`experiments/message_encoding` encodes and decodes the `Call` of a create with a 55-byte name. The figures are
CPU time in three runs on a busy 32-vCPU machine, with jemalloc.

    mkdir -p build/proto && protoc -Iexperiments/message_encoding --cpp_out=build/proto call.proto
    clang++-19 -std=c++23 -O2 -DNDEBUG -Iinclude -Isrc -Ibuild/proto experiments/message_encoding/main.cc \
      build/proto/call.pb.cc -l:libprotobuf-lite.a -lbenchmark -ljemalloc -o build/proto/compare
    build/proto/compare

| | Bytes | Encode, ns | Decode, ns |
|---|---|---|---|
| `codec.h` | 99 | 108, 121, 91 | 170, 141, 173 |
| protobuf | 111 | 72, 91, 64 | 261, 241, 316 |
| protobuf, decoding into an arena | | | 229, 214, 231 |

The protobuf figures exclude filling the message from the project's own types and copying it back.

## Decision

Speed does not decide: both take about 0.3 us for a round trip, and a send on a socket takes at least 5 us.
The codec was expected to win in both directions, and encodes more slowly. The likely cause is that it appends
varints one byte at a time with a capacity check, whereas protobuf sizes its output first.

The codec stays because the protocol's types are then the schema, with distinct identifier types, variants and
no generated code, and because its messages are 11% smaller. The price is that fields have no tags: adding one
needs a new protocol or format version. FlatBuffers and Cap'n Proto were not measured.
