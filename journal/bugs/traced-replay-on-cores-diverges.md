# A traced replay of racing threads left the run's path

On a host with several cores or a counted CPU, each call is followed by a draw that may let a rival in just before an atomic instruction. Under `replay --strace` or a debugger, a call returned to the guest
before that draw. The test of it passed by luck at 125 ps an instruction, and failed at 135. The slow way back now comes after the draw, and threads that depend on it, at a spin lock, are replayed too.
