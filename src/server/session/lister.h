#pragma once

#include <span>

#include "common/protocol/client_messages.h"
#include "server/session/reader.h"

namespace fieldlock {

/// Assembles the pages of listings. Their attributes create no cached values, so a scan evicts nothing.
class Lister {
 public:
  Lister(Router& router, Reader& reader) : router_(router), reader_(reader) {}

  /// `call` must be valid, and outlive the task.
  Task<ListPage> list_directory(const ListCall& call);

 private:
  /// A request for the attributes of some entries of a page.
  struct AttributeRead {
    std::vector<std::size_t> entry_indexes;
    Router::Pending<ShardAttributesResult> pending;
  };

  /// Appends entries until `page` is full or the directory ends. The attributes of each part are read while
  /// other parts are listed.
  Task<> append_entries(const ListCall& call, ListPage& page);
  /// Appends one part from each of the first ranges of `page.next`, in parallel, and advances those ranges.
  Task<> append_parts(const ListCall& call, ListPage& page, std::vector<AttributeRead>& reads);
  void request_attributes(Groups groups, const ListPage& page, std::size_t first_index,
                          std::vector<AttributeRead>& reads);
  /// Reads the groups that `entries` lack, in parallel. Clears the name of an entry that no longer exists.
  Task<> complete_attributes(const ListCall& call, std::span<DirectoryEntry> entries);

  Router& router_;
  Reader& reader_;
};

}  // namespace fieldlock
