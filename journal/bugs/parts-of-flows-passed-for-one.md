# Parts of several flows passed for a whole one

A warning tells a program to flush its reports if a flow has arrived and was never reported. Goodput is known only by host, and was compared with that one flow's bytes.
So two flows that had stalled halfway blamed the player. The host must now have received all that was due to it. An aborted run blames nobody, since it may end between an arrival and its report.
