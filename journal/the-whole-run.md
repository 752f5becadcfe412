# The whole run of 65,536 hosts

**The questions, which one machine cannot answer.** Workers on one machine share their cores' fate, and have no network that uses those cores. So each takes 64 machines of four cores, and a coordinator of eight.

1. What do warm cores, working ahead, levelling and dealt racks each gain alone?
2. Do our own spinning and traffic provoke the hosts that take the cores?
3. How long does the whole run take, beside be98bc9b and a bare exchange on the same machines?
4. For how long do a wave of power cuts, and a partition, stop it at full load?
