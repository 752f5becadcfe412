// Makes some hosts into a cluster on which a stock mpirun works, with no ssh and no options.
//
// Each host runs `mpi HOSTS COMMAND...`. The first of HOSTS runs the command, and they all serve until that
// ends. The variables by which Open MPI and MPICH are set up name those hosts, and name this program as their
// remote shell, by a link that they call as `LINK [USER@]HOST WORDS...`.
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <regex>
#include <set>

#include "common/settings.hpp"
#include "mpi/remote.hpp"

namespace guest {
namespace {

constexpr const char* kUsage =
    "usage: mpi HOSTS COMMAND...\nAs in: mpi 0-7,16 mpirun ./program. It runs only in Slowlight";

constexpr const char* kShellSuffix = ".rsh";

// In the order given.
std::vector<std::string> read_hosts(const std::string& list) {
  const std::regex range(R"((\d{1,6})(?:-(\d{1,6}))?(?:,\s*(?=\d)|$))");
  std::vector<std::string> hosts;
  std::set<int> seen;
  for (auto rest = list.begin(); rest != list.end() || hosts.empty();) {
    std::smatch match;
    if (!std::regex_search(rest, list.end(), match, range, std::regex_constants::match_continuous))
      die("\"%s\" is no list of hosts.\n%s", list.c_str(), kUsage);
    const int first = std::stoi(match[1]), last = match[2].matched ? std::stoi(match[2]) : first;
    if (last < first) die("the hosts %d-%d end before they begin", first, last);
    for (int host = first; host <= last; ++host) {
      if (!seen.insert(host).second) die("host %d is listed twice. For more ranks, tell mpirun", host);
      hosts.push_back("h" + std::to_string(host));
    }
    rest = match[0].second;
  }
  return hosts;
}

// The experiment's own variables come first.
void suggest(std::initializer_list<const char*> names, const std::string& value) {
  for (const char* name : names) setenv(name, value.c_str(), 0);
}

void describe_cluster(const std::vector<std::string>& hosts) {
  // mpirun hands these names on to the other hosts, so they are the same on each.
  const std::string stem = "/tmp/mpi-" + std::to_string(port()), host_file = stem + ".hosts";
  const std::string shell = stem + kShellSuffix;
  std::ofstream file(host_file);
  for (const std::string& host : hosts) file << host << '\n';
  std::filesystem::remove(shell);  // of an earlier job
  std::filesystem::create_symlink("/proc/" + std::to_string(getpid()) + "/exe", shell);
  suggest({"OMPI_MCA_orte_default_hostfile", "PRTE_MCA_prte_default_hostfile", "HYDRA_HOST_FILE"}, host_file);
  suggest({"OMPI_MCA_plm_rsh_agent", "PRTE_MCA_plm_ssh_agent", "HYDRA_LAUNCHER_EXEC"}, shell);
  suggest({"HYDRA_LAUNCHER"}, "rsh");
  suggest({"OMPI_ALLOW_RUN_AS_ROOT", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM"}, "1");
  // A host has no process_vm_readv, and Open MPI 4 would try it for ever.
  suggest({"OMPI_MCA_btl_vader_single_copy_mechanism"}, "emulated");
  if (!std::filesystem::exists("/dev/infiniband/uverbs0")) return;
  // Open MPI would pass over a card that it does not know, and quietly use TCP.
  suggest({"OMPI_MCA_pml"}, "ucx");
  suggest({"OMPI_MCA_osc"}, "ucx,sm");  // the second makes shared windows
  suggest({"OMPI_MCA_pml_ucx_tls", "OMPI_MCA_pml_ucx_devices"}, "any");
  suggest({"OMPI_MCA_btl"}, "^openib,uct,ofi");  // which leaves TCP for a job that chooses another pml
  suggest({"UCX_TLS"}, "rc_v,ud_v,posix,self");
}

// Before each launch mpirun closes every descriptor up to this limit, one by one. A host's is a million.
void limit_descriptors(size_t hosts) {
  rlimit limit{};
  must(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_cur, 4096 + 8 * hosts);
  must(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

int run_job(const std::vector<std::string>& hosts, char* const* command) {
  std::array<char, 64> name{};
  must(gethostname(name.data(), name.size() - 1), "gethostname");
  if (std::ranges::find(hosts, name.data()) == hosts.end()) return 0;
  const auto prepare = [&] {
    const int listener = listen_for_commands();
    describe_cluster(hosts);
    limit_descriptors(hosts.size());
    return listener;
  };
  if (hosts.front() == name.data()) {
    const int listener = prepare();
    return lead(listener, spawn(command), std::span(hosts).subspan(1));
  }
  // The first waits for each host to come once. Of these two marks, only one outlasts a crash.
  const std::string mark = "/tmp/mpi-" + std::to_string(port()) + ".joined", lasting_mark = "/var" + mark;
  const bool has_come_back = std::filesystem::exists(lasting_mark) && !std::filesystem::exists(mark);
  if (const std::optional<int> tie = greet(hosts.front(), name.data(), has_come_back)) {
    if (!has_come_back) {
      for (const std::string& path : {lasting_mark, mark}) std::ofstream(path).close();
    }
    follow(prepare(), *tie);
  }
  return 0;
}

}  // namespace
}  // namespace guest

int main(int argc, char** argv) {
  using namespace guest;
  // Anywhere else, whoever reached its port could run commands.
  if (argc < 3 || !std::filesystem::exists("/slowlight")) die("%s", kUsage);
  if (!std::string_view(argv[0]).ends_with(kShellSuffix)) return run_job(read_hosts(argv[1]), argv + 2);
  std::string command;
  for (int word = 2; word < argc; ++word) command.append(argv[word]).append(" ");
  const std::string place = argv[1];
  return run_on(place.substr(place.find('@') + 1), command);
}
