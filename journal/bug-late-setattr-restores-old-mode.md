# Bug: A late reply to a setattr gives the kernel an old mode back

Fixed for setters in the mount's PID namespace. Found while fixing [the inferred group](bug-inferred-group-grants-setgid.md), by a model. Script: `late_setattr_restores_old_mode`.

- **Symptom.** Beside a preempted loop of `futimens`, 7 of 2,360 and 7 of 3,200 calls of `access` used the mode from before a chmod that had returned on another mount.
- **Cause.** The kernel never discards the reply to a setattr or a link, and applies it when its caller runs again. That can follow the mount's confirmation of a newer mode. It also
  makes the kernel discard the reply to a permission check that is in flight.
- **Fix.** Before it confirms a changed ownership, the mount waits until the inode's latest such reply is applied (`ForcedReply`). The wait of a stat for a truncation now uses the same code.
- **Tests.** The script, by hand, and `ForcedReply.*`.
- **Cost.** The first lookup or stat after a chmod elsewhere waits for a running setattr or link of that inode, and for its caller to get a core.
- **Remains.** For a setter outside the PID namespace, the mount knows only that the reply is sent.
