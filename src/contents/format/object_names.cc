#include "contents/format/object_names.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <charconv>

namespace fieldlock {
namespace {

constexpr std::uint64_t bucket_count = 256;
/// This many consecutive inodes, packs or publications share a bucket.
constexpr std::uint64_t bucket_run_length = 4096;
constexpr std::uint64_t base_bucket_count = 4093;
constexpr std::string_view root_prefix = "objects/";
constexpr std::string_view pack_prefix = "pack.";

/// Removes a number and the following separator from the start of `text`. Returns 0 if there is none.
std::uint64_t take_number(std::string_view& text, int base = 10) {
  std::uint64_t number = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), number, base).ptr;
  text.remove_prefix(std::min(text.size(), static_cast<std::size_t>(end - text.data()) + 1));
  return number;
}

/// Objects of about the same time share a bucket. In a directory store, a process syncs the parent of each
/// bucket that is new to it.
std::uint64_t select_bucket(const ObjectKey& object) {
  const ObjectId& id = object.id;
  const std::array run{std::to_underlying(object.inode) / bucket_run_length,
                       id.is_pack() ? id.generation : id.generation / bucket_run_length,
                       (id.is_pack() ? id.index : id.publication) / bucket_run_length};
  return XXH3_64bits(run.data(), sizeof(run)) % bucket_count;
}

}  // namespace

std::string make_shard_prefix(NamespaceEpoch epoch, ShardId shard) {
  return fmt::format("{}{:016x}/{}/", root_prefix, std::to_underlying(epoch), std::to_underlying(shard));
}

std::string make_object_name(ShardId shard, const ObjectKey& object) {
  const ObjectId& id = object.id;
  const std::string leaf = id.is_pack() ? fmt::format("{}{}.{}", pack_prefix, id.generation, id.index)
                                        : fmt::format("{}.{}.{}.{}", std::to_underlying(object.inode),
                                                      id.generation, id.publication, id.index);
  return fmt::format("{}{}/{}", make_shard_prefix(id.epoch, shard), select_bucket(object), leaf);
}

std::optional<ObjectKey> parse_object_name(ShardId shard, std::string_view name) {
  if (!name.starts_with(root_prefix)) return std::nullopt;
  std::string_view text = name.substr(root_prefix.size());
  ObjectKey object{.id = {NamespaceEpoch{take_number(text, 16)}}};
  text = name.substr(name.rfind('/') + 1);
  const bool is_pack = text.starts_with(pack_prefix);
  if (is_pack) text.remove_prefix(pack_prefix.size());
  if (!is_pack) object.inode = InodeId{take_number(text)};
  object.id.generation = take_number(text);
  if (!is_pack) object.id.publication = take_number(text);
  object.id.index = take_number(text);
  if (!is_pack && get_home_shard(object.inode) != shard) return std::nullopt;
  return make_object_name(shard, object) == name ? std::optional{object} : std::nullopt;
}

std::string make_base_name(InodeId inode, std::uint64_t generation) {
  const std::uint64_t number = std::to_underlying(inode);
  return generation == 0 ? fmt::format("{}/{}", number % base_bucket_count, number)
                         : fmt::format("{}/{}.{}", number % base_bucket_count, number, generation);
}

}  // namespace fieldlock
