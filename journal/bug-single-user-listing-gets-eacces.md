# Bug: a single user's listing by path gives EACCES beside a move

State: open, and no fix was tried. Script: `single_user_spurious_eacces`, which failed in one of three runs of the suite.

- **Symptom.** 74 of 3,440 listings failed while their directory moved between an open and a closed parent. The script's other three calls were right.
- **Suspected cause, not confirmed.** That run created 1,250 files, so a listing may have needed a second page, which goes by handle.
