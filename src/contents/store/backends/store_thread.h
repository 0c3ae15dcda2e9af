#pragma once

namespace fieldlock {

/// Names the calling thread, blocks its signals, and ends the priority and the cores that it has inherited
/// from an event loop.
void prepare_store_thread();

}  // namespace fieldlock
