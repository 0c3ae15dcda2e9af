#pragma once

// The requests of a content store. An object's name has components of letters, digits, '.', '-' and '_',
// which slashes separate. No component starts with a dot, and no name is a directory of another name.

#include <chrono>
#include <cstdint>
#include <expected>
#include <string>
#include <variant>
#include <vector>

#include "common/base/bytes.h"

namespace fieldlock {

enum class StoreErrorKind : std::uint8_t {
  not_found,       ///< The store is reachable, and has no such object.
  already_exists,  ///< The PUT changed nothing.
  denied,          ///< A wrong key, bucket or clock, an expired signature, or a missing permission.
  no_space,
  unavailable,  ///< A timeout, a broken connection or a 5xx. A PUT or DELETE may have applied, or do so
                ///< later.
};

struct StoreError {
  StoreErrorKind kind = StoreErrorKind::unavailable;
  std::string message;  ///< It names the store and the object, and never a key.
};

template <class Value = void>
using StoreResult = std::expected<Value, StoreError>;

/// Lets a client without the store's key send one request. It is opaque, and empty for a directory store.
using RequestSignature = std::string;
inline constexpr std::chrono::seconds signature_lifetime{900};

enum class PutMode : std::uint8_t {
  /// Creates an object whose name nobody else writes, or reads before the PUT has succeeded. A PUT that fails
  /// may leave a partial object. Only this mode can be signed.
  create_unique,
  create,   ///< Atomic. Of several PUTs of one name, one succeeds.
  replace,  ///< Atomic.
};

/// It succeeds once the object is durable.
struct PutRequest {
  std::string name;
  std::vector<SharedBytes> parts;  ///< The object is their concatenation.
  RequestSignature signature;      ///< For `name` and the total size. Empty if the sender has the key.
  PutMode mode = PutMode::create_unique;

  [[nodiscard]] std::uint64_t count_bytes() const {
    std::uint64_t byte_count = 0;
    for (const SharedBytes& part : parts) byte_count += part->size();
    return byte_count;
  }
};

/// The reply has fewer than `length` bytes only if the object ends earlier. The caller verifies checksums.
struct GetRequest {
  std::string name;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;    ///< Zero, with `offset` zero, reads the whole object.
  RequestSignature signature;  ///< Empty if the sender has the key.
  /// The signature is for the whole object, so it permits any range. Otherwise it is for this range.
  bool is_object_signed = false;
};

/// It also succeeds if the object does not exist.
struct DeleteRequest {
  std::string name;
};

/// Lists the objects whose names start with `prefix`, in the byte order of their names.
struct ListRequest {
  std::string prefix;
  std::string start_after;  ///< The last name of the previous page.
};
struct ListedObject {
  std::string name;
  std::uint64_t size = 0;
  bool operator==(const ListedObject&) const = default;
};
struct ObjectPage {
  std::vector<ListedObject> objects;
  bool has_more = false;  ///< If it is set, `objects` is not empty.
};

using StoreRequest = std::variant<PutRequest, GetRequest, DeleteRequest, ListRequest>;
struct StoreReply {
  std::string bytes;  ///< Of a GetRequest.
  ObjectPage page;    ///< Of a ListRequest.
};

}  // namespace fieldlock
