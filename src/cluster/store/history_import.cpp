#include "cluster/store/history_import.hpp"

#include <fmt/ranges.h>

#include <malloc.h>

#include <algorithm>

#include "cluster/store/ledger.hpp"
#include "cluster/store/lost_run.hpp"
#include "cluster/store/stored.hpp"
#include "results/branches.hpp"
#include "results/segment.hpp"

namespace slowlight {
namespace {

using Attempt = EpochTree::Attempt;
using Chain = EpochTree::Chain;
using Manifests = std::vector<const Manifest*>;

constexpr uint32_t kFirstModelThatJoins = 14;

// An empty file, which says that the history that ends so has been compared with the ledger's.
std::string mark_of(const Manifest& tip) { return "compared-" + name_of(tip.epoch, tip.incarnation); }

bool ends_before(const Manifest& tip, const Manifest& other) { return tip.ending && tip.end < other.end; }

std::optional<std::string> first_other_input(const Manifests& a, const Manifests& b) {
  std::map<std::pair<FileQuestion, std::string>, const Pin*> read;
  for (const Manifest* manifest : a) {
    for (const Pin& pin : manifest->pins) read.emplace(std::pair(pin.question, pin.path), &pin);
  }
  for (const Manifest* manifest : b) {
    for (const Pin& pin : manifest->pins) {
      const auto other = read.find({pin.question, pin.path});
      if (other != read.end() && *other->second != pin) return "a program read another " + pin.path;
    }
  }
  return std::nullopt;
}

class HistoryImport {
 public:
  HistoryImport(std::span<const Holder> holders, Disk& ledger, const History& history,
                std::optional<uint32_t> running)
      : ledger_(ledger), history_(history), tree_(holders, ledger, history, running) {
    findings_.reaches = tree_.reaches();
  }

  Findings look() {
    choose(false);
    std::set<std::string> used;
    for (const Attempt* attempt : best_) {
      if (attempt && !attempt->is_sound && !findings_.can_gain)
        findings_.can_gain = !attempt->is_own || tree_.segments(attempt->manifest, used);
    }
    if (!findings_.can_gain) compare_others();
    return findings_;
  }

  Findings take(bool is_lost, bool may_wait) {
    choose(is_lost);
    fetch_segments();
    name_missing(is_lost);
    if (may_wait && !findings_.missing.empty()) return findings_;
    compare_others();
    if (!findings_.conflict.empty()) return findings_;
    store_manifests(is_lost);
    if (is_lost) store_run(ledger_, history_.run);
    findings_.can_gain =
        std::ranges::any_of(best_, [](const Attempt* each) { return each && !each->is_sound; });
    if (is_lost || taken_ > 0 || !findings_.missing.empty()) report(is_lost);
    return findings_;
  }

 private:
  // The first epoch in which the ledger has another manifest. There is none in a gap that it could fill.
  size_t fork_of(const Chain& chain) const {
    const size_t common = std::min(chain.size(), history_.epochs.size());
    for (size_t epoch = 0; epoch < common; ++epoch) {
      if (chain[epoch] && chain[epoch]->is_own) continue;
      const Manifest& own = history_.epochs[epoch];
      if (!own.is_stand_in() && (!chain[epoch] || chain[epoch]->manifest.identity() != own.identity()))
        return epoch;
    }
    return history_.epochs.size();
  }

  // Sound epochs give way only to records that reach as far.
  bool can_replace_own(const Chain& chain) const {
    const size_t fork = fork_of(chain);
    size_t end = history_.epochs.size();
    while (end > fork && history_.unproven.contains(end - 1)) --end;
    if (end == fork) return true;
    std::set<std::string> used;
    const VirtualTime reach = history_.epochs[end - 1].end;
    const Manifests whole = whole_from(chain, fork, reach, used);
    return !whole.empty() && (whole.back()->end >= reach || whole.back()->ending);
  }

  // Takes the furthest chain that the ledger can hold. Only a lost folder needs a last manifest that lacks a
  // part: any other would have had it, if it had been committed.
  void choose(bool is_lost) {
    for (const Attempt* tip : tree_.tips()) {
      Chain chain = tree_.chain_to(*tip);
      const bool is_next = chain.size() == 1 || (chain.rbegin()[1] && chain.rbegin()[1]->is_own);
      std::set<std::string> used;
      if (!is_lost && tip->holder && is_next && !tree_.segments(tip->manifest, used)) continue;
      if (is_next && !tip->is_own && fork_of(chain) < history_.epochs.size())
        continue;  // see compare_others()
      bool can_hold = true;
      for (size_t epoch = 0; epoch < std::min(chain.size(), history_.epochs.size()); ++epoch)
        can_hold &= chain[epoch] || history_.epochs[epoch].is_stand_in();
      if (can_hold && !tip->is_own && !can_replace_own(chain)) continue;
      if (!can_hold) {
        beyond_reach_ = std::max(beyond_reach_, tip->manifest.end);
        continue;
      }
      reopen_if_in_doubt(best_ = std::move(chain));
      return;
    }
  }

  // An earlier release may yet be given its folder back, and must be able to read it.
  void join_before(const Attempt& attempt, const std::string& name) {
    if (attempt.model >= kFirstModelThatJoins) ledger_.join_before(name);
  }

  void fetch_segments() {
    for (const Attempt* attempt : best_) {
      if (!attempt || attempt->is_sound) continue;
      const Manifest& manifest = attempt->manifest;
      if (attempt->holder) used_.insert(attempt->holder->name);
      const auto segments = tree_.segments(manifest, used_);
      if (!segments) {
        lacking_.push_back(attempt);
        continue;
      }
      ++taken_;
      if (has_sound_segments(ledger_, manifest)) continue;
      ledger_.bar_others();
      store_segments(ledger_, manifest, *segments);
      join_before(*attempt, segments_file(manifest));
    }
  }

  // What the folder itself has lost of its history is run again, and not waited for.
  void name_missing(bool is_lost) {
    const auto lacking = std::ranges::find_if(
        lacking_, [&](const Attempt* each) { return each->holder && each->manifest.end > history_.end(); });
    const auto gap =
        std::find(best_.begin() + std::min(best_.size(), history_.epochs.size()), best_.end(), nullptr);
    if (lacking != lacking_.end()) {
      const Manifest& manifest = (*lacking)->manifest;
      const auto parts = tree_.lacking_parts(manifest);
      findings_.missing = fmt::format(
          "{} epochs from epoch {} on lack some worker's part: {}", lacking_.end() - lacking, manifest.epoch,
          parts.empty() ? "a copy is damaged" : fmt::format("that of worker {}", fmt::join(parts, ", ")));
    } else if (gap != best_.end() && best_.back()->holder) {
      findings_.missing = fmt::format("the copies lack the manifest of epoch {}", gap - best_.begin());
    } else if (is_lost && tree_.lacks_manifests()) {
      findings_.missing = "the copies lack the manifests of the last epochs";
    }
  }

  // Each that can stands under its own name. The rest take the place of others, all at once.
  void store_manifests(bool is_lost) {
    const size_t fork = fork_of(best_);
    std::vector<const Attempt*> plain;
    std::vector<Manifest> replacements;
    uint32_t model = UINT32_MAX;
    for (const Attempt* attempt : best_) {
      if (!attempt) continue;
      model = std::min(model, attempt->model);
      if (attempt->is_own) continue;
      const Manifest& manifest = attempt->manifest;
      const bool is_taken =
          manifest.epoch < history_.epochs.size() && !history_.epochs[manifest.epoch].is_stand_in();
      if (manifest.stands_for != 0 || is_taken || fork < history_.epochs.size()) {
        replacements.push_back(manifest);
      } else {
        plain.push_back(attempt);
      }
    }
    if (plain.empty() && replacements.empty() && !is_lost) return;
    ledger_.bar_others();
    const uint32_t number = tree_.highest_incarnation() + 1;
    store_incarnation(ledger_, number);
    if (!replacements.empty()) store_replacements(ledger_, number, replacements, model);
    for (const Attempt* each : plain) {
      restore_manifest(ledger_, each->manifest);
      join_before(*each, manifest_file(each->manifest.epoch));
    }
    for (const Attempt* each : plain) store_spare(ledger_, history_.run.id, each->manifest);
  }

  void report(bool is_lost) {
    const VirtualTime end = best_.empty() ? kTimeZero : best_.back()->manifest.end;
    const size_t whole = best_.size() - std::ranges::count(best_, nullptr) - lacking_.size();
    const std::string source = used_.empty()
                                   ? "what the folder still had"
                                   : fmt::format("the workers' copies of {}, on {}",
                                                 describe_run(history_.run), fmt::join(used_, ", "));
    std::string what = fmt::format("took {} epochs", whole);
    if (!is_lost && (used_.empty() || end <= history_.end())) {
      what = fmt::format("mended {} epochs", taken_);
    } else if (taken_ < whole) {
      what += fmt::format(", {} of them new to the folder,", taken_);
    }
    findings_.notes.push_back(
        fmt::format("{} from {}. The history reaches {}", what, source, show_instant(end)));
    if (!findings_.missing.empty()) findings_.notes.push_back(findings_.missing + ". They are run again");
  }

  // Every history that loses to the best one, the ledger's own too.
  void compare_others() {
    if (beyond_reach_ > (best_.empty() ? kTimeZero : best_.back()->manifest.end)) {
      findings_.notes.push_back(
          fmt::format("the workers hold a history up to {} that lacks manifests, so it is run again",
                      show_instant(beyond_reach_)));
    }
    for (const Attempt* tip : tree_.tips()) {
      if (!tip->is_own || tip->manifest.epoch + 1 == history_.epochs.size()) compare(tree_.chain_to(*tip));
    }
    // Epochs that were run again while their segments were out of reach.
    Chain originals = best_;
    for (const Attempt*& attempt : originals) {
      const Attempt* original =
          attempt && attempt->manifest.stands_for != 0 ? tree_.original_of(attempt->manifest) : nullptr;
      if (original && original->holder && !tree_.is_in_ledger(segments_file(original->manifest)))
        attempt = original;
    }
    while (!originals.empty() && originals.back() == best_[originals.size() - 1]) originals.pop_back();
    if (!originals.empty()) compare(originals);
    for (const auto& [before, next] : new_joints(best_)) {
      const Manifest& last = before->manifest;
      // One that took a stand-in's end tells nothing, and the next is then run again.
      if (findings_.conflict.empty() && !last.joins(next->manifest) &&
          last.end == next->manifest.seams->start.time) {
        name_conflict(last.epoch, fmt::format("epoch {} went on from another attempt at it", last.epoch + 1),
                      before->is_set_aside || next->is_set_aside);
      }
    }
  }

  // The neighbours that the ledger has yet to join.
  static std::vector<std::pair<const Attempt*, const Attempt*>> new_joints(const Chain& chain) {
    std::vector<std::pair<const Attempt*, const Attempt*>> joints;
    for (size_t next = 1; next < chain.size(); ++next) {
      if (chain[next - 1] && chain[next] && !(chain[next - 1]->is_own && chain[next]->is_own))
        joints.emplace_back(chain[next - 1], chain[next]);
    }
    return joints;
  }

  // Nothing says which of several attempts an earlier model's epoch went on from. Without its end, that
  // model's history is run again from time zero, and compared.
  void reopen_if_in_doubt(Chain& chain) const {
    const auto is_in_doubt = [this](const auto& joint) {
      const Manifest &last = joint.first->manifest, &next = joint.second->manifest;
      return !next.seams && last.incarnation.nonce != next.incarnation.nonce && tree_.has_namesake(last);
    };
    if (chain.back()->is_own || !chain.back()->manifest.ending ||
        std::ranges::none_of(new_joints(chain), is_in_doubt))
      return;
    do {
      chain.pop_back();
    } while (!chain.back());
  }

  // From `first`, as far as there are segments.
  Manifests whole_from(const Chain& chain, size_t first, VirtualTime until,
                       std::set<std::string>& used) const {
    Manifests whole;
    for (size_t epoch = first; epoch < chain.size() && (whole.empty() || whole.back()->end < until);
         ++epoch) {
      if (!chain[epoch] || !tree_.segments(chain[epoch]->manifest, used)) break;
      whole.push_back(&chain[epoch]->manifest);
    }
    return whole;
  }

  Branch branch_of(const Manifests& manifests) const {
    return [this, &manifests, next = size_t{0}]() mutable -> std::optional<Segment> {
      if (next == manifests.size()) return std::nullopt;
      std::set<std::string> used;
      const auto segments = tree_.segments(*manifests[next++], used);
      if (!segments)
        throw Error("a copy of epoch {} was lost while it was being compared", manifests[next - 1]->epoch);
      return merge_packed(*segments);
    };
  }

  static Manifests known_from(const Chain& chain, size_t first) {
    Manifests known;
    for (size_t epoch = first; epoch < chain.size(); ++epoch) {
      if (chain[epoch]) known.push_back(&chain[epoch]->manifest);
    }
    return known;
  }

  void compare(const Chain& other) {
    const Manifest& tip = other.back()->manifest;
    const auto fork = static_cast<size_t>(std::ranges::mismatch(other, best_).in1 - other.begin());
    if (fork == other.size() || !findings_.conflict.empty() || tree_.is_in_ledger(mark_of(tip))) return;
    std::set<std::string> used;
    std::set<std::string> used_for_best;
    Manifests theirs = whole_from(other, fork, kNever, used);
    const Manifests ours =
        theirs.empty() ? Manifests() : whole_from(best_, fork, theirs.back()->end, used_for_best);
    auto difference = first_other_input(known_from(other, fork), known_from(best_, fork));
    if (!difference && !ours.empty()) {
      const bool ours_is_shorter = ours.back()->end < theirs.back()->end;
      difference = first_difference(branch_of(ours_is_shorter ? ours : theirs),
                                    branch_of(ours_is_shorter ? theirs : ours));
    }
    if (!difference && !best_.empty() &&
        (ends_before(tip, best_.back()->manifest) || ends_before(best_.back()->manifest, tip)))
      difference = "the run ends at another time";
    const VirtualTime until = ours.empty() ? kTimeZero : std::min(ours.back()->end, theirs.back()->end);
    // A single manifest of a worker's or a standby's need not have been committed, and so decides nothing.
    const bool is_set_aside = other.back()->is_set_aside;
    const bool is_lone = fork + 1 == other.size() && (other.back()->holder || is_set_aside);
    if (difference && !is_lone) return name_conflict(fork, *difference, is_set_aside);
    if (until == tip.end) ledger_.append(mark_of(tip), "");
    if (difference) {
      findings_.notes.push_back(fmt::format("{} holds another attempt at epoch {}, in which {}",
                                            is_set_aside ? "the folder" : "a worker", fork, *difference));
    } else if (is_set_aside && !is_lone) {
      findings_.notes.push_back(fmt::format("the folder has {} other epochs from an earlier coordinator, {}",
                                            other.size() - fork, verdict(until, tip.end)));
    } else if (!other.back()->holder) {
      if (other.back()->is_own)
        findings_.notes.push_back(fmt::format("a longer history takes the place of the last {} epochs, {}",
                                              other.size() - fork, verdict(until, tip.end)));
    } else if (is_lone) {
      if (until == tip.end)
        findings_.notes.push_back(
            fmt::format("a worker holds another attempt at epoch {}, and the two agree", fork));
    } else {
      used.insert(other.back()->holder->name);
      findings_.notes.push_back(fmt::format(
          "took {} epochs, up to {}, from the workers' copies on {} to compare. The run keeps its own, {}",
          other.size(), show_instant(tip.end), fmt::join(used, ", "), verdict(until, tip.end)));
    }
  }

  void name_conflict(size_t fork, const std::string& difference, bool is_set_aside) {
    findings_.conflict = fmt::format(
        "the run was committed twice from epoch {} on, and the two differ: {}. A program is not "
        "deterministic, or an input has changed. Both are kept: {}",
        fork, difference,
        is_set_aside ? "the output folder has one, and its `.aside` files name the other"
        : fork < history_.epochs.size()
            ? "the output folder has one, and the workers' state folders the other"
            : "the workers' state folders have them, and the output folder has neither");
  }

  static std::string verdict(VirtualTime until, VirtualTime end) {
    if (until == end) return "and the two agree";
    return fmt::format(
        "and the two agree in their inputs, and in their records up to {}; the rest is not to be had",
        show_instant(until));
  }

  Disk& ledger_;
  const History& history_;
  EpochTree tree_;
  Chain best_;
  VirtualTime beyond_reach_;  // the end of a chain whose gap the ledger has filled otherwise
  Findings findings_;
  std::vector<const Attempt*> lacking_;
  std::set<std::string> used_;
  size_t taken_ = 0;
};

}  // namespace

Findings look_through(std::span<const Holder> holders, Disk& ledger, const History& history,
                      uint32_t running) {
  Findings findings = HistoryImport(holders, ledger, history, running).look();
  // It has had every epoch unpacked, in small pieces that malloc would keep for the rest of the run.
  constexpr size_t kEpochsOfLongRun = 1000;
  if (history.epochs.size() > kEpochsOfLongRun) malloc_trim(0);
  return findings;
}

Findings import_history(std::span<const Holder> holders, Disk& ledger, const History& history, bool is_lost,
                        bool may_wait) {
  return HistoryImport(holders, ledger, history, std::nullopt).take(is_lost, may_wait);
}

}  // namespace slowlight
