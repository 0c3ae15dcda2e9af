# Bug: `import --resume` acts on markers that a user has made

State: fixed. A lead of an independent test of the import, by a model. The script, which is also the test, is `resume_trusts_users_markers`.

- **Symptom.** In a sticky directory, a user made the state directory of root's import, with a marker for a directory of the user's own. Root's resume copied a private directory's files into it.
- **Cause.** The owner of any directory with that name counted as the user who began the import.
- **Fix.** A state directory of another user than the caller or root must have got its name no later than the copy did, as an import's does. A new import removes any earlier one.
- **Not chosen.** Refusing every other owner: root completes the imports of users who cannot chown.
- **Cost.** If the servers' clocks differ, the resume of another user's import can be refused wrongly. Whoever can rename the copy can still pose as its importer, which [another check](bug-resume-trusts-markers-after-rename.md) limits.
