// The programs that the experiment gives this host: started at their times, and sent SIGTERM when the run
// ends.
#pragma once

namespace slowlight::runtime {

void schedule_programs();
void launch_due_programs();
void terminate_programs();

// At a horizon after that. If not, it names the processes that are cut off.
bool needs_more_grace();

}  // namespace slowlight::runtime
