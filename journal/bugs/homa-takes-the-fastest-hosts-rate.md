# Every host got Homa's settings for the fastest host's link

- **Found by:** a model's run of the real module on mixed rates.
- **How it showed:** Beside one idle host of 400 Gb/s, an incast among hosts of 25 Gb/s took nine times as long.
- **Cause:** Hosts that share their overrides shared their defaults, by the highest rate among them.
- **Fix:** Hosts with Linux's stack are also told apart by the rates of their links. So its raised limits and `nic_queue` follow each host too.
- **Test:** `test_homas_settings_follow_the_link_unless_the_user_gives_them` in `tests/e2e/linux/test_linux_modules.py`.
- **Cost:** None.
