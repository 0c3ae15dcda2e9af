#include "simulation/tree_reader.h"

namespace fieldlock::simulation {

void TreeReader::start() {
  client_.start();
  ++open_call_count_;
  client_.run_after(0s, [this] {
    read_directory("/");
    --open_call_count_;
  });
}

void TreeReader::read_directory(const Location& location) {
  execute(Stat{location, Groups::ownership}, [this](const AnyReply& reply) {
    const InodeId directory = std::get<StatReply>(reply).attributes.inode;
    if (!visited_directories_.insert(directory).second) return;

    read_page(directory, {});
  });
}

void TreeReader::read_page(InodeId directory, std::string cursor) {
  execute(List{directory, std::move(cursor), 16, Groups::simple}, [this, directory](const AnyReply& reply) {
    const auto& page = std::get<ListReply>(reply);
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.attributes.type == FileType::directory) read_directory({directory, entry.name});
    }
    if (page.cursor) read_page(directory, *page.cursor);
  });
}

void TreeReader::read_statistics() {
  for (const InodeId directory : std::exchange(visited_directories_, {})) {
    execute(Stat{directory}, [](const AnyReply& /*reply*/) {});
    execute(Totals{directory}, [](const AnyReply& /*reply*/) {});
  }
}

void TreeReader::execute(AnyRequest request, std::move_only_function<void(const AnyReply&)> on_reply) {
  ++open_call_count_;
  client_.execute(std::move(request), {},
                  [this, on_reply = std::move(on_reply)](const HistoryRecord& record) mutable {
                    has_failed_call_ = has_failed_call_ || !record.result;
                    if (record.result) on_reply(*record.result);
                    if (--open_call_count_ == 0) read_statistics();
                  });
}

}  // namespace fieldlock::simulation
