# Homa carried nothing if `stop` ended the load's period

See [homa-times-follow-the-measured-period](homa-times-follow-the-measured-period.md), which has the same cause and fix.
