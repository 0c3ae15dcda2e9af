"""Checks each read of a history against the operations that it may see and those that it must see."""
import collections
import itertools
import math

from allowed_errors import CHANGE_KINDS, is_error_allowed
from history import Operation, get_write_id, make_cells

EMPTY_FILE = Operation("truncate", "", -1, -1, start_time=-math.inf, settled_time=-math.inf)


def list_visible_operations(read, operations):
    """Returns those of operations, which all set one value, whose value read may return."""
    durable = [operation for operation in operations if operation.durable_time < read.start_time]
    return [operation for operation in operations if not any(map(operation.precedes, reversed(durable)))]


def sets_cell(operation, index):
    if operation.kind == "truncate":
        return index >= operation.cell_count
    return operation.offset <= index < operation.offset + operation.cell_count


def check_positional_read(read, changes):
    size = len(read.cells)
    boundaries = {0, size} | {change.offset + count for change in changes for count in (0, change.cell_count)}
    for begin, end in itertools.pairwise(sorted(index for index in boundaries if index <= size)):
        visible = list_visible_operations(read, [change for change in changes if sets_cell(change, begin)])
        candidates = [make_cells(change.write_id, begin - change.offset, end - change.offset)
                      if change.kind == "write" else [0] * (end - begin) for change in visible]
        for index, (cell, *expected) in enumerate(zip(read.cells[begin:end], *candidates), begin):
            if cell not in expected:
                yield f"cell {index} is {cell:#x}, of write {get_write_id(cell)}; expected one of {visible}"
                return
    # Whether a cell is inside the file is set by each truncate, and by each write that ends after the cell.
    for index, is_inside in [(size, False)] + [(size - 1, True)] * (size > 0):
        visible = list_visible_operations(read, [
            change for change in changes
            if change.kind == "truncate" or (change.kind == "write" and change.offset + change.cell_count > index)])
        if all((change.offset + change.cell_count > index) != is_inside for change in visible):
            yield f"the size of {size} cells follows from none of {visible}"


def check_log_read(read, changes):
    appends = {change.write_id: change for change in changes if change.kind == "append"}
    truncates = [change for change in changes if change.kind == "truncate"]
    indexes_by_write = collections.defaultdict(list)
    for index, cell in enumerate(read.cells):
        indexes_by_write[get_write_id(cell) if cell else None].append(index)
    required = [append for append in appends.values() if append.durable_time < read.start_time
                and all(truncate.precedes(append) for truncate in truncates)]
    possible_ids = {append.write_id for append in appends.values()
                    if append in list_visible_operations(read, [*truncates, append])}
    # Only the range of an unfinished append may be a hole.
    unfinished_ids = possible_ids - {append.write_id for append in required}
    if indexes_by_write.pop(None, None) and not unfinished_ids:
        yield "the log has a hole although every append has finished"
    for write_id in indexes_by_write.keys() - possible_ids:
        yield f"the log holds write {write_id}, which was truncated or never made: {appends.get(write_id)}"
    present = []
    for append in required:
        indexes = indexes_by_write[append.write_id]
        if indexes and read.cells[indexes[0]:indexes[-1] + 1] == make_cells(append.write_id, 0, append.cell_count):
            present.append(append)
        else:
            yield f"the log holds {len(indexes)} cells, and not one whole copy, of {append}"
    present.sort(key=lambda append: indexes_by_write[append.write_id][0])
    for first, second in itertools.combinations(present, 2):
        if second.precedes(first):
            yield f"the log holds {first} before {second}"


def list_violations(operations, faults):
    operations = sorted(operations, key=lambda operation: operation.start_time)
    changes_by_inode = collections.defaultdict(lambda: [EMPTY_FILE])
    renames_by_name = collections.defaultdict(list)
    chmods = [operation for operation in operations if operation.kind == "chmod"]
    open_times = {}
    for operation in operations:
        open_times.setdefault(operation.descriptor_id, operation.start_time)
        if operation.kind in CHANGE_KINDS:
            changes_by_inode[operation.inode].append(operation)
        elif operation.kind == "rename":
            renames_by_name[operation.name].append(operation)
    violations = []
    for operation in operations:
        if operation.error:
            if not is_error_allowed(operation, open_times[operation.descriptor_id], faults,
                                    changes_by_inode[operation.inode][1:]):
                violations.append(f"{operation}: no promise allows the error")
        elif operation.kind == "access":
            visible = list_visible_operations(operation, [chmod for chmod in chmods
                                                          if chmod.start_time < operation.end_time])
            if all(chmod.is_readable != operation.is_readable for chmod in visible):
                violations.append(f"{operation}: the permission follows from none of {visible}")
        elif operation.kind == "read":
            changes, renames = ([other for other in others if other.start_time < operation.end_time]
                                for others in (changes_by_inode[operation.inode], renames_by_name[operation.name]))
            if all(rename.inode != operation.inode for rename in list_visible_operations(operation, renames)):
                violations.append(f"{operation}: the name was not bound to this inode")
            check_read = check_log_read if operation.name.startswith("log") else check_positional_read
            violations += [f"{operation}: {message}" for message in check_read(operation, changes)]
    return violations
