# `declare-lost` refused an added server

Found by an independent test of the operator's tools, by a model. With a `client.toml` from before a `replace-server`, status recommended
`declare-lost 3`, and that command said that server 3 does not exist.

`Cluster::declare_lost` checked the ids before it asked the servers, whose answers reveal the added ones. It now asks first, at no cost.
`declare_lost_rejects_added_server` shows it.

`Cluster::open_session` contacts no server, so its `session_server` must still be one that `client.toml` or an earlier answer has named.
