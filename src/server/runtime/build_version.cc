#include "server/runtime/build_version.h"

#include <fmt/format.h>
#include <link.h>

#include <cstring>
#include <span>

namespace fieldlock {
namespace {

constexpr std::size_t shown_byte_count = 4;

/// Returns an empty string if `notes`, whose parts are aligned to `alignment`, hold no build id.
std::string find_build_id(std::span<const unsigned char> notes, std::size_t alignment) {
  const auto align = [&](std::size_t offset) { return (offset + alignment - 1) / alignment * alignment; };
  ElfW(Nhdr) header{};
  for (std::size_t offset = 0; offset + sizeof(header) <= notes.size();
       offset = align(offset + header.n_descsz)) {
    std::memcpy(&header, &notes[offset], sizeof(header));
    offset = align(offset + sizeof(header) + header.n_namesz);
    if (header.n_type == NT_GNU_BUILD_ID && header.n_descsz >= shown_byte_count)
      return fmt::format("{:02x}", fmt::join(notes.subspan(offset, shown_byte_count), ""));
  }
  return {};
}

/// Ends the iteration after the first object, which is the executable.
int read_build_id(dl_phdr_info* object, std::size_t /*size*/, void* output) {
  auto& build_id = *static_cast<std::string*>(output);
  for (const ElfW(Phdr) & segment : std::span{object->dlpi_phdr, object->dlpi_phnum}) {
    if (segment.p_type != PT_NOTE || !build_id.empty()) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* notes = reinterpret_cast<const unsigned char*>(object->dlpi_addr + segment.p_vaddr);
    build_id = find_build_id({notes, segment.p_memsz}, segment.p_align);
  }
  return 1;
}

}  // namespace

std::string get_build_version() {
  std::string build_id;
  dl_iterate_phdr(read_build_id, &build_id);
  return fmt::format("{}+{}", FIELDLOCK_VERSION, build_id);
}

}  // namespace fieldlock
