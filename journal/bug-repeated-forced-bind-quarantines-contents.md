# Bug: a repeated `bind --force` quarantines current contents

State: fixed. Script and test: `repeated_forced_bind_quarantines_contents`. Found by an independent test of the fix of `bind`, by a model that wrote none of the code.

- **Symptom.** After `identity.toml` was lost, an interrupted `bind --force` and its repetition moved every file created since the restore into the quarantine.
- **Cause.** An epoch's first binding quarantines contents that another restore wrote. The first run found no identity and recorded nothing, so the second took the identity that the first had written
  for that of an earlier epoch.
- **Fix.** A run that is no first binding records its epoch before it replaces the identity. It costs one file.
