# Bug: A series of revocations stops a change of membership

State: fixed. Found by an independent test of the fixes of access control, by a model. The script is `tests/reproductions/revocations_starve_membership_change.py`.

- **Symptom.** A drain that needs 5 to 7 s ended only after the last of 60 revocations, in 54 s.
- **Cause.** Revocations had become possible in every phase, and each new version restarted the wait of one lease.
- **Fix.** A revocation keeps the time at which the groups first settled in the phase. It changes no group's configuration, so a departing server gets no new lease from it.
  The next phase still needs every group settled in the latest version.
- **Tests.** The script, by hand, and `MembershipTest.ChangeCompletesDuringFrequentRevocations`. **Cost.** None.
- **Remains.** By reading: revocations that follow each other faster than the groups settle still delay the change.
