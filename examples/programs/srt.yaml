# SRT sends its own executable into hosts/h0/. Needs Debian's srt-tools.
stop: 2s

topology:
  fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}
  rate: 100Gbps
  latency: 100us

programs:
  - {hosts: 0, run: [srt-file-transmit, "srt://:9000?mode=listener", "file://{folder}/"]}
  - {hosts: 7, run: [srt-file-transmit, "file:///usr/bin/srt-file-transmit", "srt://h0:9000"], start: 1ms}
