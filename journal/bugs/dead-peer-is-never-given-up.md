# Swift and NSCC never gave up a peer that died while congested

- **Found by:** a model's test of the fix that caused it.
- **The rest:** see [that fix's page](rdma-incast-of-10000-runs-out-of-retries.md).
