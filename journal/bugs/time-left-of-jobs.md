# A sweep of jobs showed 30 hours left for 9 minutes of work

Traffic without a `duration` was taken to load every host until `stop`, though such a run ends with its flows. The same estimate orders the runs, so a sweep over sizes did not start its longest first.
It now comes from the planner's `estimate_workload`, which serves each link's flows in turn. That knows no congestion inside the network, so the time left is short where a job takes far longer than its ideal.
