# The backends of the content store

## Problem

Servers, mounts and the library all need the store. The servers and the file logic are single-threaded coroutines that run in the simulator, the
commands block, and a directory on NFS can hang in any system call. Only servers may hold the key.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The interface | One blocking interface with thread pools in each caller; one asynchronous interface | Two layers. `ObjectStore` returns futures of one scheduler, and has a deterministic implementation in memory. `StoreBackend` is thread-safe and owns the threads. `PostedObjectStore` joins them |
| The HTTP client | libcurl; Boost.Beast | Beast. Debian's libcurl cannot presign, and its static link needs Kerberos and LDAP. Boost and OpenSSL were dependencies already |
| Signatures with several endpoints | One signature for each endpoint; the server chooses the endpoint; one `Host` for all | One `Host`. A signature covers that header, so the first option multiplies the servers' work, and the second needs a call for each failover. The cost is that a proxy that routes by name must accept the first endpoint's |
| Servers and mounts as different users | `fchown` after each create; a setgid group; `setfsuid` | `setfsuid` to the owner of `objects/`, on the backend's own threads. With `fchown`, a crash between `mkdir` and it leaves a directory in which servers can never delete. It also works where NFS squashes root |
| A directory whose file system is not mounted | Create what is missing; fail | Fail. Only `--store` creates `objects/`. Otherwise a PUT would succeed on the empty mount point, and a GET would report a live object as absent |
| A PUT whose outcome is unknown | Never repeat; always repeat | Only a unique object is repeated, and a 412 for the second copy counts as unknown, not as success. A repeated replacement could apply after a later one |

A 404 counts as an absent object only with the code `NoSuchKey`, and a listing that does not parse is an error. Both would otherwise let a proxy's
error page look like an empty store. Messages omit the service's own text, which can quote the key id.

## A server that alone cannot write

It kept its shards, so every `close` of their files waited. Probing all the time would cost 8 PUTs a second on 16 idle servers. A leader that resigns at a failed PUT would pass its shards around during an outage of the whole
store. So a failed or stalled PUT starts probes, three failures make the peers probe too, and a majority whose probes succeed degrades the server, like a slow one.

## Failures and wrong guesses

- The first version checked an idle connection with `MSG_PEEK` before reusing it, and took that to be enough. MinIO closes a connection after a 412 without
  `Connection: close`, and the next GET raced with the close in the first run of the tests. A failure on a reused connection is now repeated on a new one, and
  requests that cannot be repeated never reuse one.
- The test fixture took MinIO to be ready when a PUT succeeded. In 1 of 16 runs it still answered other keys with 503 `XMinioIAMNotInitialized`. The fixture now waits for a 403.

The signer reproduces the presigned URL of the example in Amazon's reference. Nothing has run against AWS itself.

## Details as built

[The manual](../docs/guide/content-store.md) has the overview.

### Endpoints

Several hosts are endpoints of one service. A request goes to the one with the fewest running requests, and to another after a 5xx, a broken connection or 10 s
without progress. A failed endpoint is avoided for 1 to 30 s. Every request has the first endpoint in its `Host` header, so the others must accept that name.
A process halves its requests in flight, down to 2, after a 429, a 503, a timeout or a small transfer that takes 1 s. The tests pass with MinIO and with Ceph's `radosgw` 16.
