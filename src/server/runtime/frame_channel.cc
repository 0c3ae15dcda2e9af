#include "server/runtime/frame_channel.h"

#include "common/base/check.h"
#include "common/base/codec.h"

namespace fieldlock {
namespace {

struct Item {
  std::uint64_t id = 0;
  std::optional<std::string_view> frame;
};

}  // namespace

void FrameChannel::push(std::uint64_t id, std::optional<std::string_view> frame) {
  if (is_direct_) return handler_(id, frame);
  append_encoded(batch_, Item{id, frame});
}

void FrameChannel::flush() {
  if (batch_.empty()) return;
  backlog_bytes_ += batch_.size();
  destination_.post([this, batch = std::exchange(batch_, {})] {
    Item item;
    for (Decoder decoder{batch}; !decoder.is_at_end(); handler_(item.id, item.frame)) {
      check(decoder.read(item), "a batch of frames is well-formed");
    }
    backlog_bytes_ -= batch.size();
  });
}

}  // namespace fieldlock
