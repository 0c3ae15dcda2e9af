# Bug: a single user's ancestor check is skipped, or gives wrong answers

State: fixed. Found by independent tests of access control, of the servers' recorded faults and of recorded histories, by models that wrote none of the code.
Only the session server checked the ancestors of a handle, outside the grants and the stored results. Each script is in `tests/reproductions/`, and has a
deterministic twin in `tests/simulation/single_user_test.cc`.

## `cached_handle_after_closed_ancestor`

- **Symptom.** After `chmod 700` of an ancestor, an old session still read a file by handle, and a new one got `EACCES`.
- **Cause.** A walk from a handle held no grant on its ancestors, so the chmod revoked nothing that it used.
- **Fix.** In a single user's session, `PathWalk` takes its first step from the cache only if the link and ownership of every ancestor are cached and permit it.
  Otherwise it reads the lowest missing ancestor, whose own ancestors the server checks, so each call caches one more level. A denial is left to the server.
- **Not chosen.** The server cannot withhold grants, because the steps of a path go by handle too. Never using the cache for handles would cost a single user's mount a round trip for each `stat`.
- **Cost.** One hash lookup for each ancestor in a cached call by handle, and up to one more read for each level until all are cached. A handle over 256 levels deep is never answered from the cache.

## `link_disables_ancestor_check`

- **Symptom.** A user linked another's 0600 file, and kept reading its attributes after the owner closed the directory.
- **Cause.** A file with several links is exempt from the check, and anybody who could reach a file could link it.
- **Fix.** A single user's links follow `fs.protected_hardlinks`. The planner checks it, so `EEXIST` comes first, as in Linux. The mount shares the function.
- **Remains, as documented.** A file that its owner or a permitted writer has linked is exempt for everybody. Checking up to 65,000 links has no bounded cost.

## `single_user_spurious_eacces`

- **Symptom.** While an admin moved `/public/job` into a private directory and back, calls on `/public/job/...` gave `EACCES`.
- **Cause.** The library resolved the path to a handle, and returned the server's verdict on that handle's new ancestors as the path's.
- **Fix.** `CallResult::unreachable_inode` names the refused inode. Unless it is the caller's own handle, the library resolves the path again.
  Python's `scandir` lists by handle, so it repeats its lookup if the first page is refused and the path permits the listing.
- **Not chosen.** Returning `EACCES` when the second resolution finds the same inode: the directory can have moved back. A flag without the inode: a rename has two, and would loop if the handle were the refused one.

## `single_user_resend_denied`

- **Symptom.** After an ancestor was closed, the resend of an applied create gave `unknown` for good.
- **Cause.** The session server answered a denied resend with `expired`, without asking the shard.
- **Fix.** It forwards the resend as `is_voided`. The shard that owns the target returns the first result, or journals `retry`, after which a new sequence gets `EACCES`.
- **Not chosen.** A void request to all shards. After a split, it would store `retry` at the name's new shard without searching the old one, and a later permitted resend would apply twice.
