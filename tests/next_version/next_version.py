"""Changes a copy of the source into a release with the next protocol version.

It has new fields in messages of each direction, and a new row: a create carries a label, which its shard stores for the
directory. A labelled create of the name "needs-label" fails with ENODATA unless an earlier one has stored a label.
"""

import re
from pathlib import Path


def replace_once(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.DOTALL)
    if count != 1:
        raise LookupError(f"{path} has no match of {pattern!r}; adapt {__file__}")
    path.write_text(text)


def append_field(path, struct_name, declaration):
    replace_once(path, "#pragma once\n", '#pragma once\n#include "common/base/versioned.h"\n')
    replace_once(path, rf"(\nstruct {struct_name} {{.*?\n)}};", rf"\1  {declaration}\n}};")


def read_protocol_version(source_directory: Path) -> int:
    text = (source_directory / "src/common/protocol/version.h").read_text()
    return int(re.search(r" protocol_version = (\d+);", text)[1])


def apply_next_version(source_directory: Path) -> None:
    version = read_protocol_version(source_directory) + 1
    source = source_directory / "src"
    protocol = source / "common/protocol"
    replace_once(protocol / "version.h", r" protocol_version = \d+;", f" protocol_version = {version};")

    # A message that is decoded in the wrong version is malformed because of these.
    padding = f"Versioned<{version}, std::uint64_t, Omission::drops> padding{{UINT64_MAX}};"
    for struct_name in ("Call", "CallResult", "LeaseUpdate"):
        append_field(protocol / "client_messages.h", struct_name, padding)
    append_field(protocol / "shard_messages.h", "ShardRequest", padding)
    append_field(source / "server/replication/replication_messages.h", "GroupMessage", padding)
    append_field(source / "mount/handover/handover_messages.h", "SavedMount", padding)

    append_field(protocol / "mutation.h", "CreateOperation", f"Versioned<{version}, std::uint32_t> label;")
    replace_once(
        source / "client/channel.cc",
        r"  queue_message\(call\);",
        f"""  Call copy = call;
  auto* read = std::get_if<ReadCall>(&copy.body);
  auto* copied = read != nullptr ? read->chained_mutations.data() : std::get_if<Mutation>(&copy.body);
  if (read != nullptr && read->chained_mutations.empty()) copied = nullptr;
  auto* create = copied != nullptr ? std::get_if<CreateOperation>(&copied->operation) : nullptr;
  if (create != nullptr && get_version() >= {version}) create->label.value = 7;
  queue_message(copy);""",
    )
    replace_once(
        source / "server/shard/mutation_service.cc",
        r"(mutation_planner\.plan\(\);\n)",
        r"""\1    const auto* create = std::get_if<CreateOperation>(&mutation_.operation);
    if (create != nullptr && create->label.value != 0 && result && is_success(*result)) {
      Workspace& workspace = planner.get_workspace();
      const std::string key = make_key(static_cast<RowKind>('Z'), mutation_.target.inode);
      if (mutation_.target.name == "needs-label" && workspace.read<std::uint32_t>(key) != create->label.value) {
        planner.discard_changes();
        result = MutationResult{.status = Status::no_data};
      } else {
        workspace.put(key, create->label.value);
      }
    }
""",
    )
