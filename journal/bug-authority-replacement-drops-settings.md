# Replacing the authority discarded two settings

**Found by** an independent test of the operator's tools, by a model. Script: `authority_replacement_drops_settings`.

**How it showed.** After the manual's steps, `add-server` raised the failure tolerance to its maximum, and used the default ports.

**Cause.** `authority.toml` also holds `base_port` and `failure_tolerance`, and the steps replaced the whole file.

**Fix.** The steps keep those two lines. No program changed. The script follows the new steps; with the old ones it fails.
