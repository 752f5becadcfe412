#include "supervisor/host_pool.hpp"

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "base/check.hpp"
#include "base/side_by_side.hpp"
#include "supervisor/checkpoint.hpp"
#include "supervisor/host_runner.hpp"
#include "supervisor/machine_needs.hpp"
#include "supervisor/rdma_runner.hpp"
#include "supervisor/recorder.hpp"
#include "supervisor/watchdog.hpp"

namespace slowlight::supervisor {
namespace {

class ProcessPool final : public HostPool {
 public:
  ProcessPool(const Experiment& experiment, const Topology& topology, const Traffic* traffic,
              FileCache& files, const Options& options, std::span<const std::vector<size_t>> packs)
      : staging_file_(make_shared_memory("slowlight-staging",
                                         uint64_t{options.threads} * contract::staging::kThreadBytes)),
        staging_(staging_file_, {0, uint64_t{options.threads} * contract::staging::kThreadBytes},
                 Mapped::pages_for(options.hosts.size())),
        translations_(files, options.threads),
        context_{experiment,
                 topology,
                 traffic,
                 files,
                 options.debugger,
                 options.debugs_calls,
                 options.is_replay,
                 contract::PoolLayout(topology.mtu()),
                 translations_,
                 ProcessGroup(files.blobs().folder(), {staging_file_, translations_.file()}, options.threads,
                              options.hosts.size(), packs.size()),
                 std::deque<Pack>(options.hosts.size()),
                 options.given_up,
                 options.passed_until},
        recorder_(experiment.trace.arrivals),
        ids_(options.hosts),
        hosts_(topology.hosts()),
        blocks_(topology.hosts()),
        rdma_runners_(options.threads) {
    for (unsigned number = 0; number < options.threads; ++number)
      runners_.emplace_back(context_, hosts_, number, staging_.data());
    nudger_ = std::jthread([this](const std::stop_token& stop) { nudge_runners(stop); });
    // What goes wrong here goes wrong again, and is reported, when a host asks.
    preparing_ = on_thread_or_later([this, programs = options.programs, ids = ids_] {
      for (const BlobId program : programs) context_.files.fetch(ids.at(0), program);
    });
    start_packs(packs, options.images, options.pages);
    context_.processes.dismiss_zygotes();
  }

  ~ProcessPool() override { dismiss(); }

  void dismiss() override {
    if (freeing_.valid()) return;
    context_.processes.kill_all();
    freeing_ = on_thread_or_later(
        [this] { side_by_side(block_files_.size(), [&](size_t i) { block_files_[i]->discard(); }); });
  }

  void run(unsigned thread, std::span<Activation> batch) override {
    run_batch(thread, batch);
    recorder_.add(batch, *this);
  }

  void attract(HostId host) override {
    if (hosts_[host]->is_running()) place(*hosts_[host]);
  }

  VirtualTime wake(HostId host) const override { return hosts_[host]->wake_with_nics(); }

  Body body(HostId sender, BodyHandle handle) const override {
    if (!context_.rdma) return context_.spilled.find(blocks_[sender], context_.pool, handle);
    return context_.rdma->frames.parts(handle);
  }

  void release(HostId sender, BodyHandle handle) override {
    context_.rdma ? context_.rdma->frames.release(handle) : context_.spilled.release(blocks_[sender], handle);
  }

  HostsStatus status() const override {
    HostsStatus status = context_.progress.status();
    for (const HostRunner& runner : runners_)
      status.last_activity = std::max(status.last_activity, runner.last_activity());
    return status;
  }

  std::optional<HostFailure> failure() const override { return context_.progress.failure(); }
  void fail(const HostFailure& failure) override { context_.progress.fail(failure); }

  void finish(VirtualTime end) override {
    std::vector<std::vector<size_t>> shares(runners_.size());
    for (size_t i = 0; i < context_.packs_used; ++i) {
      if (const Host* host = context_.packs[i].first) shares[host->runner].push_back(i);
    }
    const auto finish_pack = [&](HostRunner& runner, size_t i) {
      using contract::Port;
      const std::vector<Host*> hosts = context_.packs[i].hosts;  // a copy, since the pack may be split
      for (Duration grace = Port::kGraceMin; grace < 2 * Port::kGrace; grace *= 2) {
        std::vector<Activation> batch;
        for (Host* host : hosts) {
          if (!host->has_programs() || (grace != Port::kGraceMin && host->wake() == kNever)) continue;
          host->terminate_at(end);
          batch.push_back({host->id(), std::max(end + std::min(grace, Port::kGrace), host->horizon())});
        }
        if (batch.empty()) return;
        run_batch(runner.number(), batch);
        for (const Activation& turn : batch) {
          for (const Sent& lost : turn.departures) {
            if (lost.brief == 0) release(turn.host, lost.body);
          }
        }
      }
    };
    on_each_runner(shares, finish_pack, Sharing::kHelpOthers);
  }

  void close_epoch(Segment& segment) override {
    constexpr size_t kHostsPerPart = 256;  // a few times the work of starting a thread
    std::vector<Segment> parts((ids_.size() + kHostsPerPart - 1) / kHostsPerPart);
    const auto close_part = [&](size_t part) {
      for (size_t i = part * kHostsPerPart; i < std::min((part + 1) * kHostsPerPart, ids_.size()); ++i)
        hosts_[ids_[i]]->close_epoch(parts[part]);
    };
    side_by_side(parts.size(), close_part, std::min(runners_.size(), (parts.size() + 1) / 2));
    for (Segment& part : parts) segment.absorb(std::move(part));
    recorder_.close_epoch(segment);
    context_.file_asks.close_epoch(segment);
  }

  bool can_checkpoint() const override {
    if (failure()) return false;
    return ids_.empty() || std::ranges::all_of(hosts_[ids_.front()]->processes(), [](const auto& process) {
             return ProcessMemory(process.second).can_list();
           });
  }

  void checkpoint(std::span<const HostId> hosts, PageStore& pages, const TakeImage& take) override {
    std::deque<HostSaver> savers;
    for (HostRunner& runner : runners_) savers.emplace_back(runner, context_, pages);
    std::vector<std::vector<size_t>> shares(runners_.size());
    for (size_t i = 0; i < hosts.size(); ++i) shares[hosts_[hosts[i]]->runner].push_back(i);
    const auto save = [&](HostRunner& runner, size_t i) {
      take(i, savers[runner.number()].save(*hosts_[hosts[i]]));
    };
    on_each_runner(shares, save, Sharing::kHelpOthers);
  }

  void change_hosts(std::span<const HostId> hosts, std::span<const Bytes> images, PageReader& pages,
                    const Traffic* traffic) override {
    context_.packs.resize(context_.packs_used + ids_.size() + hosts.size());
    drop_all_but(hosts);
    ids_.assign(hosts.begin(), hosts.end());
    exact_ = {};
    context_.traffic = traffic;
    context_.progress.forget_counts();
    std::vector<HostId> newcomers;
    std::vector<size_t> places;  // in ids_
    for (size_t i = 0; i < ids_.size(); ++i) {
      if (const auto& host = hosts_[ids_[i]]) {
        host->report_to(context_.progress);
      } else {
        newcomers.push_back(ids_[i]);
        places.push_back(i);
      }
    }
    if (newcomers.empty()) return;
    auto packs = plan_packs(context_.experiment, context_.topology, newcomers, runners_.size());
    for (std::vector<size_t>& pack : packs) {
      for (size_t& index : pack) index = places[index];
    }
    start_packs(packs, images, &pages);
  }

  double cpu_seconds() const override {
    double seconds = context_.processes.reaped_cpu_seconds();
    for (size_t i = 0; i < context_.packs_used; ++i) {
      if (const Host* host = context_.packs[i].first) seconds += cpu_seconds_of(*host);
    }
    return seconds;
  }

  // The exact measure is dear. So it is taken of few hosts, and a rough one tells how the others differ.
  // It walks their page tables, while all machines wait. So it is taken again only once they have grown or
  // shrunk by half, or long after.
  uint64_t memory_bytes() const override {
    constexpr size_t kExact = 4, kRough = 32, kAgeMax = 100;
    if (ids_.empty()) return 0;
    const auto sampled = [this](size_t most, const auto& bytes_of) {
      const size_t samples = std::min(ids_.size(), most);
      uint64_t bytes = 0;
      for (size_t i = 0; i < samples; ++i) bytes += bytes_of(*hosts_[ids_[i * ids_.size() / samples]]);
      return bytes * ids_.size() / samples;
    };
    const auto in_block = [](const Host& host) { return host.block().file().resident_bytes_a_block(); };
    const auto in_processes = [](uint64_t (*bytes_of)(int pid)) {
      return [bytes_of](const Host& host) {
        uint64_t bytes = 0;
        for (const auto& [slot, pid] : host.processes()) bytes += bytes_of(pid) / host.pack().size;
        return bytes;
      };
    };
    const uint64_t rough = sampled(kExact, in_processes(anonymous_bytes_of));
    if (++exact_.age > kAgeMax || 2 * rough > 3 * exact_.rough || 2 * rough < exact_.rough)
      exact_ = {sampled(kExact, in_processes(unshared_bytes_of)), rough};
    const uint64_t bytes =
        sampled(kRough, in_block) + exact_.bytes + sampled(kRough, in_processes(anonymous_bytes_of));
    return bytes - std::min(bytes, exact_.rough);
  }

  uint64_t forks() const override {
    uint64_t count = 0;
    for (size_t i = 0; i < context_.packs_used; ++i) {
      if (const Host* host = context_.packs[i].first)
        count += std::max<size_t>(host->processes().size(), 1) - 1;
    }
    return count;
  }

 private:
  void run_batch(unsigned thread, std::span<Activation> batch) {
    context_.rdma ? rdma_runners_[thread].run(batch, hosts_, runners_[thread]) : runners_[thread].run(batch);
  }

  enum class Sharing : uint8_t { kOwnHosts, kHelpOthers };  // what a runner visits

  // The last exact measure of memory, the rough one of the same hosts then, and the calls since.
  mutable struct { uint64_t bytes = 0, rough = 0, age = 0; } exact_;

  void drop_all_but(std::span<const HostId> hosts) {
    const auto leaves = [&](const Host* host) { return !std::ranges::binary_search(hosts, host->id()); };
    for (size_t i = 0; i < context_.packs_used; ++i) runners_.front().dismiss(context_.packs[i], leaves);
    for (const HostId id : ids_) {
      if (!leaves(hosts_[id].get())) continue;
      hosts_[id]->block().discard({0, contract::block::kBytes});
      hosts_[id].reset();
    }
    std::erase_if(block_files_, [](const auto& file) { return file.use_count() == 1; });
  }

  // `packs` has indices into ids_, and into `images` if there are any.
  void start_packs(std::span<const std::vector<size_t>> packs, std::span<const Bytes> images,
                   PageReader* pages) {
    // On one thread: several would only queue for the kernel's lock on this process's mappings.
    for (const std::vector<size_t>& pack : packs) make_hosts(pack);
    on_each_runner(even_shares(packs.size()),
                   [&](HostRunner& runner, size_t i) { start(runner, packs[i], images, pages); });
  }

  void make_hosts(std::span<const size_t> indices) {
    const auto& file = block_files_.emplace_back(std::make_shared<const BlockFile>(indices.size()));
    for (uint32_t place = 0; const size_t i : indices) {
      hosts_[ids_[i]] = std::make_unique<Host>(context_, ids_[i], Block(file, place++));
    }
  }

  // Restored hosts that have needed processes of their own get them at once.
  void start(HostRunner& runner, std::span<const size_t> indices, std::span<const Bytes> images,
             PageReader* pages) {
    std::vector<Host*> sharing;
    std::vector<RestoreSteps> steps;
    for (const size_t i : indices) {
      Host& host = *hosts_[ids_[i]];
      host.runner = runner.number();
      blocks_[ids_[i]] = host.block().view();
      RestoredProcess process;
      if (images.empty()) {
        host.configure();
      } else {
        process = restore_host(images[i], *pages, host, context_);
      }
      host.report_to(context_.progress);
      if (host.block().port().solitary) {
        Pack& own = context_.new_pack();
        own.assign({&host});
        runner.spawn(own, process.slot, process.steps);
      } else {
        sharing.push_back(&host);
        std::ranges::move(process.steps, back_inserter(steps));
      }
    }
    if (sharing.empty()) return;
    Pack& pack = context_.new_pack();
    pack.assign(std::move(sharing));
    runner.spawn(pack, 0, steps);
  }

  // Runs of the numbers below `count`.
  std::vector<std::vector<size_t>> even_shares(size_t count) const {
    std::vector<std::vector<size_t>> shares(runners_.size());
    for (size_t i = 0; i < count; ++i) shares[i * runners_.size() / count].push_back(i);
    return shares;
  }

  // `shares` has the items of each runner.
  void on_each_runner(std::span<const std::vector<size_t>> shares,
                      const std::function<void(HostRunner&, size_t)>& visit,
                      Sharing sharing = Sharing::kOwnHosts) {
    std::vector<std::atomic<size_t>> taken(runners_.size());
    const size_t shares_each = sharing == Sharing::kHelpOthers ? runners_.size() : 1;
    std::vector<std::future<void>> tasks;
    for (size_t number = 0; number < runners_.size(); ++number) {
      if (shares[number].empty()) continue;
      tasks.push_back(std::async(std::launch::async, [&, number] {
        runners_[number].stand_in();
        for (size_t step = 0; step < shares_each; ++step) {
          const size_t owner = (number + step) % runners_.size();
          for (size_t next = 0; (next = taken[owner]++) < shares[owner].size();)
            visit(runners_[number], shares[owner][next]);
        }
      }));
    }
    for (std::future<void>& task : tasks) task.get();
  }

  void nudge_runners(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kWatchdogPeriod, [&] { return stop.stop_requested(); })) {
      for (HostRunner& runner : runners_) runner.nudge();
    }
  }

  Fd staging_file_;
  Mapped staging_;
  TranslationCache translations_;
  Context context_;
  std::vector<std::shared_ptr<const BlockFile>> block_files_;
  Recorder recorder_;
  std::vector<HostId> ids_;
  IdTable<HostId, std::unique_ptr<Host>> hosts_;
  std::vector<BlockView> blocks_;  // likewise: finding a body must not touch another core's Host
  std::deque<HostRunner> runners_;
  std::vector<RdmaRunner> rdma_runners_;
  std::jthread nudger_;
  std::future<void> preparing_;
  std::future<void> freeing_;  // the blocks' memory
};

}  // namespace

std::unique_ptr<HostPool> start_hosts(const Experiment& experiment, const Topology& topology,
                                      const Traffic* traffic, FileCache& files,
                                      const HostPool::Options& options) {
  CHECK(options.threads > 0);
  const std::vector<std::vector<size_t>> packs =
      plan_packs(experiment, topology, options.hosts, options.threads);
  check_machine(needs_of(experiment, topology, options.hosts, options.threads, options.peers));
  check_can_execute_from(files.blobs().folder());
  files.store_lists_up_to(may_use("list_files") ? stored_list_bytes_max(topology.hosts()) : 0);
  return std::make_unique<ProcessPool>(experiment, topology, traffic, files, options, packs);
}

}  // namespace slowlight::supervisor
