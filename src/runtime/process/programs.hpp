// The programs that the experiment gives this host, which are started at their times.
#pragma once

namespace slowlight::runtime {

void schedule_programs();
void launch_due_programs();
void cancel_launches();

}  // namespace slowlight::runtime
