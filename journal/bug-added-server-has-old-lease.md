# Added servers got an outdated `lease_ms`

Found by an independent test of the servers, by a model. After `lease_ms` had been changed on each host, `add-server` wrote the old value, and the other servers refused the new one
(`added_server_has_old_lease`). 0.2.0 has it too.

Cause: the command copied the last server's `server.toml` in the cluster directory, which is only the template of the one on its host.

Fix: the command takes the value from the status of the server that leads the most shards. A server with another value cannot join, so it leads none. The script is the test.
A template that is installed again by hand still has the value that the operator left in it; the manual says so.
