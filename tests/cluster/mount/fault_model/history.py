"""The record of a run: file operations with their times, and the self-describing bytes that they write."""
import array
import dataclasses
import math

# Offsets and sizes count cells. A cell is aligned and as small as a machine word, so no copy tears it.
CELL_BYTES = 8
INDEX_BITS = 16


@dataclasses.dataclass
class Operation:
    kind: str  # write, append, punch, truncate, read, rename, open, sync, lock, chmod or access
    name: str
    mount: int
    descriptor_id: int
    inode: int = 0
    write_id: int = 0
    offset: int = 0
    cell_count: int = 0  # Of a truncate: the new size.
    start_time: float = 0  # Of a read: the start of its open, because contents have close-to-open consistency.
    end_time: float = math.inf
    settled_time: float = math.inf  # The operation cannot take effect after this time.
    durable_time: float = math.inf  # Every open after this time must see the operation.
    interface: str = ""  # Of a write or an append.
    is_readable: bool = False  # For other users, as a chmod has set it or an access has found it.
    error: str = ""
    cells: array.array = dataclasses.field(default=None, repr=False)  # What a read returned.

    def precedes(self, other):
        if self.descriptor_id == other.descriptor_id and not self.error:
            return self.end_time <= other.start_time
        return self.settled_time < other.start_time


@dataclasses.dataclass
class Fault:
    kind: str
    target: int
    start_time: float
    end_time: float


def make_cells(write_id, begin_index, end_index):
    return array.array("Q", range((write_id << INDEX_BITS) + begin_index, (write_id << INDEX_BITS) + end_index))


def get_write_id(cell):
    return cell >> INDEX_BITS
