# Bug: authority replacement blocks revocation

State: fixed. Script: `authority_replacement_blocks_revocation`. Found by an independent test of the operator's tools, by a model.

- **Symptom.** After the manual's replacement of the authority, `list` lacked the admin's certificate in use, `revoke` refused it as not issued there, and the old authority's were listed as valid.
- **Cause.** The commands knew only `certificates/`, and the procedure copied `tls` tables that were issued elsewhere. It also gave a cluster that had replaced a server certificates for the wrong ids.
- **Fix.** `list` also reads the directory's own files, and omits what the current authority has not signed. `issue` and `renew` record the certificate that the new one may replace.
  The manual now replaces only `authority.toml`, and uses `renew` and `issue`, which works for any ids.
- **Tests.** The script follows the old steps, and `IdentityTest.AuthorityIsReplacedAsTheManualSays` the new ones. **Cost.** `list` verifies one signature for each certificate.
