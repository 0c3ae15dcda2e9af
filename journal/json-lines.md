# JSON lines for `batch` and histories

## Problem

Names and xattr values are bytes, and JSON strings are Unicode. A history line merges a request with its reply, and the
checker needs both back. The load generator writes one line per call, at hundreds of thousands of calls per second.

## Bytes that are not UTF-8

| Option | Outcome |
|---|---|
| Lone surrogates `\udc80` to `\udcff`, as in Python | Rejected: nlohmann-json refuses them, so it would take a parser of our own, and other strict readers would fail on a whole listing |
| Percent or backslash escapes inside the string | Rejected: changes ordinary names that contain `%` or `\` |
| A second key in base64 | Rejected: needs a twin for every key, and for the elements of `names` |
| Private-use characters U+EF80 to U+EFFF | Chosen: valid everywhere, and only names that contain those 128 characters look different |

## Keys that a request and its reply share

Only `uid` and `gid` of a `stat`, and `cursor` of a `list`, collide. The reply keeps the key. A plain merge would leave
the request's `cursor` on the last page and so hide the end of a listing; the request's is therefore always
`request_cursor`.

## Speed

The writer appends to a string without a document. The parser is nlohmann-json. On a 206-byte `create` line, in three
runs on a heavily loaded machine, writing took 344 to 376 ns and parsing 5.3 to 5.5 us; an earlier set of three under
similar load took up to 1.2 us and 16 us. Parsing is off the measured path, so no faster parser was tried.

## The lines of a history

`fieldlock-bench --history FILE` writes one line per call: the keys of its request and its reply, `start_ns` and
`end_ns`. Where both have a key, it holds the reply's value, and these keys keep the rest:

| Key | Value |
|---|---|
| `caller_uid`, `caller_gid` | The credentials of a `stat` that returned `uid` and `gid` |
| `request_cursor` | The cursor that a `list` sent |
| `parent` | The directory of the inode's oldest link |
| `GROUP_ctime_ns` | The change time of one group |
| `resend_id` | If present, equal for a mutation and its resends in one session |

`fieldlock check-history [--json] [--quiet-ms N] FILE` checks a history against the promises. The file must hold every
mutation since the cluster was created, on one clock. The exit code is 0 for `passed`, 1 for `violated` and 3 for
`undecided`.
