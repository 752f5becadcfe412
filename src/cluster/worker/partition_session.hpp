// The real Session: a PartitionRun on a thread of its own, with its links and its file cache. The worker's
// event loop stays free for heartbeats and `status`, however long a window takes.
#pragma once

#include <atomic>
#include <future>
#include <map>
#include <mutex>

#include "cluster/monitor/core_warmer.hpp"
#include "cluster/net/event_loop.hpp"
#include "cluster/net/mesh_links.hpp"
#include "cluster/protocol/worker.hpp"
#include "cluster/worker/partition_inputs.hpp"
#include "experiment/traffic_files.hpp"
#include "files/file_cache.hpp"
#include "transport/socket_carrier.hpp"

namespace slowlight {

class PartitionSession final : public Session {
 public:
  // What the worker's process lends to each of its sessions.
  struct Surroundings {
    asio::io_context& io;
    const transport::Token& token;
    PublishedTimes& times;
    Path state;
    std::function<void(const Message&)> send;  // to the coordinator
    double& cpu_reported_s;                    // of the process and of its children that have ended
    PartitionInputs& inputs;
    CoreWarmer& warmer;
  };

  PartitionSession(Surroundings surroundings, const Briefing& briefing, MeshLinks::Settings links);

  void start(std::shared_ptr<FetchedCheckpoint> checkpoint, Done done) override;
  void run_epoch(const EpochOrder& order, PageStore* pages, std::shared_ptr<EpochResult> result,
                 Done done) override;
  void expect_shift(placement::Placement placement) override { shift_ = std::move(placement); }
  void sit_out(VirtualTime end, std::optional<placement::Placement> shifted, Done done) override;
  NetworkExtent extent() const override;
  void on_answer(message::FileAnswer answer) override;
  std::pair<Activity, uint64_t> activity() const override;
  double take_cpu_seconds() override;
  void close(std::function<void()> closed) override;
  void keep_files(const Pins& pins) override;
  std::unique_ptr<ReadableDisk> reach_coordinator() override;

  std::weak_ptr<MeshLinks> links() const { return links_; }

 private:
  void on_thread(std::function<void()> work, Done done);
  void on_run(std::function<void()> work, Done done);
  void await_order(const EpochOrder& last, Done done);
  bool is_far() const;
  void load_inputs();
  void build(FetchedCheckpoint* checkpoint);
  EpochResult run_and_shift(const EpochOrder& order, PageStore* pages, placement::Placement placement);
  void tell(auto body);
  Bytes await_answer(auto question);
  Bytes ask(ByteView question);
  std::optional<Bytes> read_from_peer(const std::string& address, BlobId blob);
  void fetch_nearby(BlobId blob, const std::function<bool(std::optional<Bytes>)>& take);

  Surroundings surroundings_;
  Briefing briefing_;
  Incarnation incarnation_;
  PartitionId self_;
  WallDuration patience_;
  std::string coordinator_host_;
  std::shared_ptr<MeshLinks> links_;
  std::atomic<bool> closed_ = false;
  size_t jobs_ = 0;  // on the thread
  bool resting_ = false, has_told_failure_ = false;
  std::atomic<uint64_t> orders_ = 0;
  std::atomic<uint64_t> rests_after_ =
      0;  // so many of them, once it has nothing left to do but send and read
  std::optional<placement::Placement> shift_;  // after the next epoch

  std::mutex mutex_;  // guards the next two, and the setting of closed_
  std::map<uint64_t, std::promise<Bytes>> questions_;
  uint64_t next_question_ = 0;

  const double earlier_guests_cpu_s_;
  std::atomic<double> guest_cpu_s_ = 0;

  // Made on the thread.
  std::future<void> loading_;   // of the flows
  std::exception_ptr failure_;  // of the run, which is then good for nothing
  std::optional<TrafficFiles> traffic_files_;
  std::optional<FileCache> files_;
  std::optional<transport::SocketCarrier> carrier_;  // kept until every partition has finished the last epoch
  std::optional<PartitionRun> run_;

  JobThread thread_;
};

}  // namespace slowlight
