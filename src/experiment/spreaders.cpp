#include "experiment/spreaders.hpp"

#include <algorithm>

#include "experiment/program_classes.hpp"

namespace slowlight {

bool Spreaders::add(const Experiment& experiment, const Flow& flow) {
  bool is_news = classes_.insert(flow.kind).second;
  if (!experiment.traffic.value().rules.spreading_holds_throughout) return false;
  for (size_t place = 0; place < experiment.programs.size(); ++place) {
    const ProgramSettings& program = experiment.programs[place];
    if (!programs_.contains(place) &&
        is_listed_for(experiment.programs, program, flow.kind, host_of(flow.src)) &&
        uses_placeholder({program}, "flows"))
      is_news |= programs_.insert(place).second;
  }
  return is_news;
}

bool Spreaders::send(const Experiment& experiment, const Flow& flow) const {
  return classes_.contains(flow.kind) || std::ranges::any_of(programs_, [&](size_t place) {
           return is_listed_for(experiment.programs, experiment.programs[place], flow.kind,
                                host_of(flow.src));
         });
}

}  // namespace slowlight
