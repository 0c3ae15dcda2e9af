# Bug: A read that times out silently truncates Python's input

State: fixed. Found by an independent record of requests through mounts, by a model. The script, which is also the test, is `read_timeout_truncates_python_read`.

- **Symptom.** In an outage beyond the mount's timeout, line iteration, `read()` and `shutil.copyfileobj` returned 1,572,864 or fewer of 1,600,000 synced bytes, without an exception.
- **Cause.** The mount reported the timeout as `EAGAIN`, which Python's `io` takes for the absence of bytes.
- **Fix.** A read request fails with `ETIMEDOUT` instead. So does a request for attributes that has a handle, which the kernel sends for a read at the end of the file, unless the caller is seen in a write.
- **Cost.** An `lseek`, and the write of an untraceable caller, can give `ETIMEDOUT` where nothing has happened.
- **Remains** (not tested). A write still gives `EAGAIN`, which tells that nothing was written. Python's unbuffered `write` returns `None` for it.
