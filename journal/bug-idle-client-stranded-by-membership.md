# Clients were stranded once the original servers were replaced

**Found by** a public report, and reproduced by an independent test of the client libraries, by a model.
Scripts, which are also the tests: `idle_client_stranded_by_membership`, `busy_mount_stranded_by_membership`.

**How it showed.** After all original servers were replaced, idle clients and mounts kept trying the old addresses. A busy mount could no longer lock or create files.

**Causes.** A server sent addresses only with a lease update, which an idle session does not request. Each session also kept its own count of
servers, so a mount's idle sessions ignored the addresses that its busy one had learned.

**Fix.** A server sends the addresses to all its sessions when it learns a membership. A session takes the process's count whenever it selects a server.

**What remains.** An idle session does not reconnect after its server closes. A process with no connection learns nothing, and is stranded if every
server that it knows is replaced meanwhile, like one with an old `client.toml`.

**Cost.** One message to each session when servers are added.
