#include "placement/leveller.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/median.hpp"
#include "placement/round_model.hpp"
#include "placement/slowness.hpp"

namespace slowlight::placement {
namespace {

using Form = Leveller::Form;

constexpr size_t kWindowsMin = 4;
// For how long what a member has shown counts, and what is known of one that has left. Half of a machine's
// slowness lasts far longer.
constexpr double kMemorySeconds = 3, kAbsentMemorySeconds = 15, kLastingMemorySeconds = 60;
// A small difference from the usual is partly chance: only this power of it recurs, up to this ratio.
struct Recurrence {
  double power, ratio_max;
};
constexpr Recurrence kOfPace{0.4, 1.4}, kOfLastingPace{0.8, 1.5}, kOfDelays{0.3, 2};
// A machine that has turned this much slower at once is in a spell, of which its past says little.
constexpr double kSpell = 1.3, kOfPastInSpell = 1.0 / 3;
// So many seconds' worth of a usual machine's form are mixed into each.
constexpr double kUsualWeight = 0.3;
// One that sits out is taken to be this much slower. What its probes lose beyond a member's usual loss would
// come in stalls of about so long, during a round of about so long.
constexpr double kUntried = 1.1, kTheftSeconds = 0.01, kExposedSeconds = 0.02;
// A longer delay is a pause, which says little of the next windows.
constexpr double kDelaySecondsMax = 0.05;
// Finer steps than so many for each member gain nothing.
constexpr size_t kUnitsPerMemberMax = 8;
// A gain lasts for about so long, and must repay its shift so many times within that. But a large loss
// is not borne for ever because a shift is dear.
constexpr double kGainLastsSeconds = 25, kGainLastsShifts = 4, kRepayments = 1.5;

double mean_of(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

struct Delays {
  double mean_s = 0, mean_square = 0;
  double undelayed = 0;  // the share of its time that is none
};

// By member. A window that is long for all is nobody's delay.
std::vector<Delays> delays_in(std::span<const std::vector<double>> laps_s) {
  const size_t windows = laps_s.front().size();
  std::vector<double> means_s, lengths(windows), column(laps_s.size()), row(windows);
  for (const auto& own_s : laps_s) means_s.push_back(std::max(mean_of(own_s), 1e-9));
  for (size_t window = 0; window < windows; ++window) {
    for (size_t place = 0; place < laps_s.size(); ++place)
      column[place] = laps_s[place][window] / means_s[place];
    lengths[window] = std::max(median(column), 1e-3);
  }
  std::vector<Delays> all(laps_s.size());
  for (size_t place = 0; place < laps_s.size(); ++place) {
    std::ranges::transform(laps_s[place], lengths, row.begin(), std::divides());
    const double usual_s = median(row);
    for (size_t window = 0; window < windows; ++window) {
      const double took_s = laps_s[place][window], due_s = usual_s * lengths[window];
      const double delay_s = std::clamp(took_s - due_s, 0.0, kDelaySecondsMax);
      all[place].mean_s += delay_s / windows;
      all[place].mean_square += delay_s * delay_s / windows;
      all[place].undelayed += std::min(took_s, due_s) / windows / means_s[place];
    }
  }
  return all;
}

double forecast(double own, double usual, Recurrence recurrence) {
  if (own <= 0 || usual <= 0) return own;
  const double small = std::clamp(own / usual, 1 / recurrence.ratio_max, recurrence.ratio_max);
  return own * std::pow(small, recurrence.power - 1);
}

Form mix(const Form& one, const Form& other) {
  const double share = other.weight / (one.weight + other.weight);
  return {std::lerp(one.slowness, other.slowness, share), std::lerp(one.delay_s, other.delay_s, share),
          std::lerp(one.delay_squared, other.delay_squared, share), one.weight + other.weight};
}

double tail_of(const Form& form) { return form.delay_squared / std::max(2 * form.delay_s, 1e-9); }

Form usual_of(std::span<const Form> forms, std::span<const PartitionId> team) {
  const auto middle = [&](double Form::*field) {
    std::vector<double> values;
    for (const PartitionId id : team) values.push_back(forms[id].*field);
    return median(values);
  };
  return {1, middle(&Form::delay_s), middle(&Form::delay_squared), kUsualWeight};
}

RoundModel model_of(std::span<const Form> forms, std::span<const Form> lasting,
                    std::span<const PartitionId> team, std::span<const double> loads,
                    const Leveller::Epoch& epoch) {
  const double load = std::reduce(loads.begin(), loads.end());
  const EpochCosts& any = epoch.costs[team.front()];
  std::vector<double> losses;
  double memory_bytes = 1;
  for (const PartitionId id : team) {
    losses.push_back(epoch.machines[id].robbed);
    memory_bytes += epoch.costs[id].memory_bytes;
  }
  RoundModel model{.usual_load = load / team.size(),
                   .exchange_s = std::max(any.compute_s + any.exchange_s - any.last_s, 0.0) / any.windows};
  const Form usual = usual_of(forms, team);
  const double usual_loss = median(losses);
  for (size_t id = 0; id < forms.size(); ++id) {
    const Leveller::Machine& machine = epoch.machines[id];
    Form form = usual;
    form.slowness = forecast(mix(lasting[id], usual).slowness, 1, kOfLastingPace);
    const double lasting_slowness = form.slowness;
    form = mix(forms[id], form);
    form.slowness = forecast(form.slowness, lasting_slowness, kOfPace);
    const double tail_s = forecast(tail_of(form), tail_of(usual), kOfDelays);
    form.delay_s = forecast(form.delay_s, usual.delay_s, kOfDelays);
    form.delay_squared = 2 * form.delay_s * tail_s;
    if (loads[id] == 0) {
      const double loss = std::max(machine.robbed - usual_loss, 0.0), delay_s = kExposedSeconds * loss;
      form.slowness = std::max(kUntried * form.slowness, 1 + loss);
      form.delay_s += delay_s;
      form.delay_squared += 2 * kTheftSeconds * delay_s;
    }
    model.runners.push_back(
        {loads[id], form.slowness / machine.capacity, form.delay_s, tail_of(form),
         machine.memory_bytes / (loads[id] > 0 ? kRoomToStay : kRoomToEnter) / memory_bytes * load});
  }
  return model;
}

}  // namespace

void Leveller::start(size_t machines) {
  forms_.assign(machines, {});
  lasting_ = forms_;
  loads_.assign(expected_.size(), 0);
  loads_weight_ = 0;
  earnings_.forget();
}

void Leveller::learn(const Placement& placement, const Epoch& epoch) {
  const std::vector<PartitionId> team = placement.team();
  const double wall_s = epoch.costs[team.front()].wall_s;
  const std::vector<Delays> delays = delays_in(epoch.laps_s);
  const std::vector<double> all_expected = placement.times(std::vector<double>(forms_.size(), 1), expected_);
  std::vector<double> work, expected, packets;
  for (size_t place = 0; place < team.size(); ++place) {
    const EpochCosts& part = epoch.costs[team[place]];
    work.push_back(delays[place].undelayed * part.compute_s / part.windows *
                   epoch.machines[team[place]].capacity);
    expected.push_back(all_expected[team[place]]);
    packets.push_back(part.packets);
  }
  const std::vector<double> slowness = infer_slowness(work, expected, packets);

  std::vector<double> scales(forms_.size());
  for (Form& form : lasting_) form.weight *= std::exp(-wall_s / kLastingMemorySeconds);
  for (size_t id = 0; id < forms_.size(); ++id)
    forms_[id].weight *=
        std::exp(-wall_s / (epoch.costs[id].windows > 0 ? kMemorySeconds : kAbsentMemorySeconds));
  for (size_t place = 0; place < team.size(); ++place) {
    Form& form = forms_[team[place]];
    if (slowness[place] > kSpell * form.slowness)
      form.weight = std::min(form.weight, kOfPastInSpell * wall_s);
    form = mix(form, {slowness[place], delays[place].mean_s, delays[place].mean_square, wall_s});
    lasting_[team[place]] = mix(lasting_[team[place]], {.slowness = slowness[place], .weight = wall_s});
    const std::vector<float>& element_s = epoch.costs[team[place]].element_s;
    scales[team[place]] =
        work[place] / slowness[place] / std::accumulate(element_s.begin(), element_s.end(), 1e-12);
  }
  loads_weight_ = loads_weight_ * std::exp(-wall_s / kMemorySeconds) + wall_s;
  std::vector<size_t> taken(forms_.size());
  for (ElementId id = 0; id < loads_.size(); ++id) {
    const PartitionId owner = placement.owners[id];
    const double load = epoch.costs[owner].element_s.at(taken[owner]++) * scales[owner];
    loads_[id] = std::lerp(loads_[id], load + 1e-12, wall_s / loads_weight_);
  }
}

std::optional<Placement> Leveller::observe(const Placement& placement, const Epoch& epoch,
                                           const Outlook& outlook) {
  if (epoch.laps_s.front().size() < kWindowsMin) return std::nullopt;
  learn(placement, epoch);
  const std::vector<PartitionId> team = placement.team();
  const std::vector<double> ones(forms_.size(), 1), loads = placement.times(ones, loads_);
  const double load = std::reduce(loads.begin(), loads.end()), wall_s = epoch.costs[team.front()].wall_s;
  const RoundModel model = model_of(forms_, lasting_, team, loads, epoch);
  const auto gain_of = [&, present_s = model.round_s(loads)](std::span<const double> others) {
    return 1 - model.round_s(others) / present_s;
  };

  const std::vector<double> best =
      model.best_loads(load / std::min<size_t>(outlook.units, kUnitsPerMemberMax * team.size()));
  const bool has_paid = earnings_.add(gain_of(best), wall_s, outlook.shift_s);
  const auto repays = [&](double gain) {
    const double lasts_s = std::max(kGainLastsSeconds, kGainLastsShifts * outlook.shift_s);
    return gain * std::min(outlook.left_s, lasts_s) >= kRepayments * outlook.shift_s;
  };
  if (!has_paid || !repays(gain_of(best))) return std::nullopt;

  // A hot spot may not divide as evenly as was assumed.
  earnings_.forget();
  auto next = outlook.divide(best, loads_);
  if (!next || !repays(gain_of(next->times(ones, loads_)))) return std::nullopt;
  earnings_.spend();
  return next;
}

}  // namespace slowlight::placement
