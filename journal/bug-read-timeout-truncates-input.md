# Bug: A read that times out silently truncates Python's input

State: fixed. Found by an independent record of requests through mounts, by a model. The script, which is also the test, is `read_timeout_truncates_python_read`.

- **Symptom.** In an outage beyond the mount's timeout, line iteration, `read()` and `shutil.copyfileobj` returned 1,572,864 or fewer of 1,600,000 synced bytes, without an exception.
- **Cause.** The mount reported the timeout as `EAGAIN`, which Python's `io` takes for the absence of bytes.
- **Fix.** A read request fails with `ETIMEDOUT` instead. So does a request for attributes that has a handle, which the kernel sends for a read at the end of the file, unless the caller is seen in a write.
- **Cost.** An `lseek`, and the write of an untraceable caller, can give `ETIMEDOUT` where nothing has happened.
- **Open.** A write still gives `EAGAIN`, so `python3 -u` drops lines and exits with 0: `write_timeout_drops_python_output`, from an independent test of this fix, by a model. No fix was built.
  `ETIMEDOUT` would raise an exception, but the manual promises that `EAGAIN` marks a write that did not apply, and a program needs that to repeat an append.
