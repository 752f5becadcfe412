# The carried load of `tcp` counted the bytes of a helper

- **Found by:** a model's test of the bundled players. No release had it.
- **How it showed:** under `sh -c 'socat ... & exec tcp ...'`, `carried_load` was 0.455 for 0.427.
- **Cause:** a host with one entry of `programs` was taken to have one process with streams.
- **The rest:** see [the fix that counts them by process](late-tcp-reader-beside-another-program.md).
