# Added logging swaps two threads' sends in a new run (open)

- **Found by:** a model's reading of [the project's records](../turns-beside-a-computation.md#logging-in-a-long-turn).
- **How it shows:** A thread starts a helper, and sends first. With 20,000 lines of log before that, the helper sends first.
- **Cause:** A turn ends after 4 million instructions, and those that format the lines count.
- **Why it is open:** Nothing tells them from the program's own. `replay` asks the original where its turns ended, but a new run has no original.
- **Weighed, and not built:** Letting each write to a file begin the count anew. A log would then keep a turn that ends without it, and so swap the sends of a program that does compute.
- **Test:** Its script, which is expected to fail.
