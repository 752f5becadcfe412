// Which of a host's flows each of its programs is given, so that several transports can share the host.
#pragma once

#include "experiment/experiment.hpp"

namespace slowlight {

// Gives the programs, which have been read, their classes and the priorities of those. Refuses a division
// under which some flow could not be played.
void read_program_classes(const Setting& root, Experiment& experiment);

// Whether one of the programs runs on the host, and would find the class in its {flows} there.
bool is_listed_for(const std::vector<ProgramSettings>& programs, const ProgramSettings& program,
                   FlowClass kind, HostId host);

// What {flows} is for one of the experiment's programs.
std::string flows_path(const Experiment& experiment, const ProgramSettings& program);

// A host's lists but for kFlowsPath: those of its programs that name their classes, and any kWaitsPath.
std::vector<std::string> class_list_paths(const Experiment& experiment, HostId host);

// By FlowClass, those that the host's list at `path` leaves out. Empty if it has all.
std::vector<bool> classes_left_out(const Experiment& experiment, HostId host, std::string_view path);

}  // namespace slowlight
