# A cut during the program's upload holds a machine up for up to two minutes after it heals

- **Found by:** a reading of the fix of [healed-cut-kills-rejoined-ssh-worker](bug-healed-cut-kills-rejoined-ssh-worker.md), which brought it, and then a fault
  test with a real sshd, by a model.
- **How it shows:** After a cut of 68 s the first commit came 62 s later, where it had come after 6.
- **Cause:** ssh now waits for 120 intervals, and the launcher ends a login in its stead only once a worker of it has joined and been lost.
- **State:** No fix has been tried. The launcher could also end a login whose upload has stood still for as long. By reading, `Child::joined` is
  also never lowered after a worker's `Leave`.
- **Test:** `tests/faults/known_bugs/cut-during-upload-waits-for-backoff.sh`
