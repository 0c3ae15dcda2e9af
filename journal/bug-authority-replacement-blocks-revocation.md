# Bug: authority replacement blocks revocation

After the manual's replacement of the authority, the admin's certificate in use cannot be listed or revoked.

State: open. Found by an independent test of the operator's tools, by a model. Script: `tests/reproductions/authority_replacement_blocks_revocation.py`.
A cause that was only read in the code is a suspicion.

- Trigger: no fault. The authority is replaced exactly as security.md says. Later the admin's certificate is replaced as the same table says.
- Observed: `the list lacks the admin's certificate; revoke printed 'fieldlock: certificate ... was not issued from ...'; is_accepted=True`.
  By the code, the servers' certificates are missing too, and those of the old authority are still listed as `valid`.
- Repeated: 2 of 2. Control (`certificates/` is copied too): PASS.
- Cause (read; the control confirms it): the procedure omits `certificates/`, which `list_certificates` and `check_revocable` (src/cli/cluster/certificates.cc) read.
- Same mistake (read, not run): "`init` for the same number of servers" gives certificates for the ids 0 to N-1, which are not the ids of a cluster that has replaced a server.
