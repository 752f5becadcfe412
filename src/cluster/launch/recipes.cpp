#include "cluster/launch/recipes.hpp"

#include <fmt/format.h>

#include <regex>

#include "base/build.hpp"
#include "base/shell_word.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/token_source.hpp"

namespace slowlight {
namespace {

// Not its path, which may by now hold a newer build.
constexpr const char* kThisProgram = "/proc/self/exe";

// The program goes to the first folder that has room and lets programs run. The worker removes it from there,
// so that not even a power cut leaves it behind.
// `read` takes exactly one line from a pipe, and nothing follows the program, so `head` can't take too much.
constexpr const char* kRemoteScript =
    R"(read -r {variable} && export {variable} || exit 1; folder=; )"
    R"(trap 'rm -rf "$folder"' EXIT; trap 'exit 1' HUP TERM PIPE; )"
    R"(for place in "${{TMPDIR:-/tmp}}" /var/tmp "$HOME"; do )"
    R"(folder=$(mktemp -d "$place/slowlight.XXXXXXXX") && program=$folder/slowlight && )"
    R"(head -c {bytes} /dev/zero >"$program" && chmod +x "$program" && test -x "$program" && break; )"
    R"(rm -rf "$folder"; folder=; done 2>/dev/null; )"
    R"([ "$folder" ] || {{ echo "slowlight:" {name} "has no folder for the program: ${{TMPDIR:-/tmp}}, /var/tmp )"
    R"(and the home folder are all full, closed or mounted noexec. Set TMPDIR there to another." >&2; exit 2; }}; )"
    R"(head -c {bytes} >"$program" || exit 1; )"
    R"sh([ "$(wc -c <"$program")" -eq {bytes} ] || )sh"
    R"({{ echo "slowlight:" {name} "got only a part of the program" >&2; exit 1; }}; )"
    R"("$program" {command} {family} --launched --shipped "$program" --name {name} --join {join} {options})";

// ssh's status is the same for a cut and for a refusal, so only its words tell them apart.
constexpr std::string_view kProbeScript = R"sh(reach() (exec {ssh} "$@")
reach -O check "$@" >/dev/null 2>&1 || exit 1
until said=$(reach -S none -o LogLevel=ERROR "$@" true 2>&1); do
  case $said in
    *"timed out"* | *"No route to host"* | *"is unreachable"* | *"Temporary failure"*) sleep 1 ;;
    *) exit {refused} ;;
  esac
done)sh";

// A ~ that begins a path, $NAME and ${NAME} mean what they do on that machine. Nothing else is the shell's.
std::string worker_word(std::string word) {
  static const std::regex variable(R"(\$(?:([A-Za-z_]\w*)|\{([A-Za-z_]\w*)\}))");
  const size_t start = word.starts_with("--") ? word.find('=') + 1 : 0;
  if ((word + '/').substr(start).starts_with("~/")) word.replace(start, 1, "${HOME}");
  std::string quoted;
  for (std::smatch found; std::regex_search(word, found, variable); word = found.suffix().str()) {
    quoted += fmt::format(R"({}"${{{}:?is not set on this machine}}")", shell_word(found.prefix().str()),
                          found.str(1) + found.str(2));
  }
  return quoted + shell_word(word);
}

// OpenSSH 9.2 takes no IPv6 address in a URL, and brackets nowhere else.
std::vector<std::string> destination_words(const std::string& destination) {
  static const std::regex bracketed(R"((?:ssh://)?(.*@)?\[(.*)\](?::(\d+))?)");
  std::smatch found;
  if (!std::regex_match(destination, found, bracketed)) return {destination};
  if (!found[3].matched) return {found.str(1) + found.str(2)};
  return {"-p" + found.str(3), found.str(1) + found.str(2)};
}

}  // namespace

std::vector<Recipe> local_recipes(const ClusterOptions& options, const Path& state,
                                  const transport::NetAddress& coordinator, const std::string& secret) {
  const size_t count = std::max(options.local, 1U);
  const size_t usable = usable_cores();
  std::vector<Recipe> recipes;
  for (size_t worker = 0; worker < count; ++worker) {
    const size_t fair = std::max<size_t>(usable * (worker + 1) / count - usable * worker / count, 1);
    const size_t threads = options.threads > 0 ? options.threads : fair;
    recipes.push_back({.name = "a local worker",
                       .program = kThisProgram,
                       .argv = {"slowlight", "worker", "--launched", "--join", coordinator.text(), "--state",
                                absolute(state), "--threads", std::to_string(threads), "--build",
                                std::to_string(build_hash())},
                       .environment = {fmt::format("{}={}", kTokenVariable, secret)}});
  }
  return recipes;
}

std::vector<Recipe> ssh_recipes(const ClusterOptions& options, const std::vector<ListedMachine>& machines,
                                const transport::NetAddress& coordinator, const std::string& secret) {
  const Bytes program = read_file(kThisProgram);
  const auto input = std::make_shared<const Bytes>(secret + '\n' + program);
  const std::string join = coordinator.is_wildcard()
                               ? fmt::format(R"("[${{SSH_CLIENT%% *}}]:{}")", coordinator.port)
                               : shell_word(coordinator.text());
  // The launcher ends a login after three of these without its worker. ssh is far more patient, or it might
  // hang up just after the worker has come back, while its own connection still backs off.
  const auto alive_interval = std::clamp<std::chrono::seconds>(
      std::chrono::ceil<std::chrono::seconds>(options.policy.failure_timeout), 10s, 24h);
  std::vector<Recipe> recipes;
  const auto add = [&](const ListedMachine& machine, Recipe::Kind kind, std::vector<std::string> words) {
    const char* command = kind == Recipe::Kind::kStandby ? "standby" : "worker";
    words.insert(words.end(), machine.options.begin(), machine.options.end());
    for (std::string& word : words) word = worker_word(word);
    const std::string script =
        fmt::format(fmt::runtime(kRemoteScript), fmt::arg("variable", kTokenVariable),
                    fmt::arg("bytes", program.size()), fmt::arg("join", join), fmt::arg("command", command),
                    fmt::arg("family", kFamilyMark), fmt::arg("name", shell_word(machine.name)),
                    fmt::arg("options", fmt::format("{}", fmt::join(words, " "))));
    std::vector<std::string> argv = destination_words(machine.destination);
    // What the user's configuration sets up for their own logins is left out, as scp leaves it out. A
    // shared connection would outlive a login that is ended for standing still, and hold up the next.
    for (const char* option :
         {"ClearAllForwardings=yes", "ForwardAgent=no", "ForwardX11=no", "GSSAPIDelegateCredentials=no",
          "Tunnel=no", "PermitLocalCommand=no", "RemoteCommand=none", "ControlMaster=no"})
      argv.insert(argv.begin(), {"-o", option});
    argv.insert(argv.begin(), {"sh", "-c", fmt::format(R"(exec {} "$@")", options.ssh), "ssh", "-T", "-o",
                               "BatchMode=yes", "-o", "ConnectTimeout=20", "-o", "ServerAliveCountMax=120",
                               "-o", fmt::format("ServerAliveInterval={}", alive_interval.count())});
    std::vector<std::string> probe = argv;
    probe[2] = fmt::format(fmt::runtime(kProbeScript), fmt::arg("ssh", options.ssh),
                           fmt::arg("refused", kProbeRefused));
    argv.push_back("exec sh -c " + shell_word(script));
    std::vector<std::string> unshared = argv;
    unshared[2] = fmt::format(R"(exec {} -S none "$@")", options.ssh);
    recipes.push_back({.name = fmt::format("the {} on {}", command, machine.name),
                       .machine = machine.name,
                       .program = "/bin/sh",
                       .argv = std::move(argv),
                       .input = input,
                       .patience = 3 * alive_interval,
                       .probe_argv = std::move(probe),
                       .unshared_argv = std::move(unshared),
                       .kind = kind,
                       .delay = kind == Recipe::Kind::kInherited ? options.policy.failure_timeout : 0s});
  };
  std::vector<std::string> state;
  if (!options.state.empty()) state = {"--state", options.state};
  for (const ListedMachine& machine : machines)
    add(machine, options.inherited ? Recipe::Kind::kInherited : Recipe::Kind::kWorker, state);
  if (!options.standby.empty()) {
    const transport::NetAddress listen{coordinator.is_loopback() ? coordinator.host
                                                                 : transport::kEveryAddress};
    add(standby_machine(options.standby), Recipe::Kind::kStandby, {"--listen", listen.text()});
  }
  return recipes;
}

}  // namespace slowlight
