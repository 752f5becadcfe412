#include "supervisor/host_requests.hpp"

#include "supervisor/process/raw.hpp"

namespace slowlight::supervisor {
namespace {

Bytes ask_debugger(Context& context, const contract::Port& port, ByteView event) {
  const auto slot = from_bytes<uint32_t>(event.substr(0, sizeof(uint32_t))) % contract::Port::kProcessesMax;
  const pid_t pid = read_once(port.processes[slot].pid);
  return context.processes.owns(pid) ? context.debugger(event, pid) : Bytes();
}

Bytes serve_file(Context& context, HostId host, VirtualTime now, ByteView request) {
  Bytes reply = context.files.serve(host, request);  // which refuses a malformed one
  const auto fields = from_bytes<contract::FileRequest>(request.substr(0, sizeof(contract::FileRequest)));
  if (fields.question <= FileQuestion::kContent)
    context.file_asks.note({fields.question, std::string(request.substr(sizeof fields)), now});
  return reply;
}

}  // namespace

std::optional<Bytes> answer_request(Context& context, HostId host, const contract::Port& port,
                                    contract::Pause pause, ByteView message) {
  using contract::Pause;
  if (pause == Pause::kFlush || pause == Pause::kLeave) return Bytes();
  if (pause == Pause::kFiles) return serve_file(context, host, read_once(port.now), message);
  if (pause == Pause::kTranslate) return context.translations.serve({host, read_once(port.holder)}, message);
  if (pause == Pause::kDebug && context.debugger) return ask_debugger(context, port, message);
  return std::nullopt;
}

}  // namespace slowlight::supervisor
