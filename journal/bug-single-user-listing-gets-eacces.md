# Bug: a single user's listing by path gives EACCES beside a move

State: fixed. Found by `single_user_spurious_eacces`, which failed in one of three runs of the suite. `single_user_paged_listing` shows it in every run.

- **Symptom.** 74 of 3,440 listings failed while their directory moved between an open and a closed parent. The script's other three calls were right.
- **Cause.** That run created 1,250 files, so a listing needed a second page. All pages go by handle, so that they are of one directory, and a server refuses a handle that is out of reach.
  [The earlier fix](bug-cached-handle-after-closed-ancestor.md) consulted the path only for the first page, and only in Python. `fieldlock_list` and `fieldlock list` had the fault for every page.
- **Fix.** After a refusal of any page, the path decides. Its error is the listing's. If it still leads to the directory, the page is repeated, for up to one timeout. If it names another directory, the listing starts there, or
  gives `ESTALE` if it has returned entries. `list_pages` does that for the C API and the command.
- **Repeats.** With 3,500 more files in the first script, 339 of 1,649 listings in Python and 33 of 332 by the command gave `EACCES` before the fix, and none in 10 runs after it, on a loaded host.
- **Not chosen.** Continuing out of reach, as `getdents` does: a cursor proves nothing, so a guessed handle would list a hidden directory. Ending silently: the listing would be short without an error.
  Sending the later pages by path: they could be of another directory.
- **Cost.** Two more calls after a refused page. The commands that walk a tree still report `EACCES` for a directory that has left their reach, because they address all entries by handle.
