# Bug: Quick renames elsewhere unmount what is beneath a directory

Found by an independent test of the mount's fixes, by a model. The script and test is `quick_renames_unmount_submount`.

- **Symptom.** A tmpfs beneath a directory was unmounted while another mount renamed that back and forth.
- **Cause** (by reading). A second rename overtook the handling of the first. The lookup then got its outdated `ENOENT`, or the mount's own walk got one, and the kernel dropped the dentry.
- **Fix.** The lookup fails with `EINTR` also if the directory has its name again. The mount's own walk gets `ENOMEM`, which keeps the dentry, and is repeated for up to 1 s.
- **Cost.** More lookups fail with `EINTR` beside such renames.
