# pack-refuses-a-virtual-environment

- **Found by:** an independent test of the fixes.
- **How it showed:** `pack` refused a project's own `venv`. A regression of ee967628.
- **Cause:** `pyvenv.cfg` records the command that made it, with an absolute path.
- **Fix:** that line, which nothing reads, is passed over.
- **Test:** `test_a_projects_virtual_environment_can_be_packed`.
- **Cost:** none. Any other text that only mentions such a path is still refused.
