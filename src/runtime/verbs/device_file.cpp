#include "runtime/verbs/device_file.hpp"

#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"

namespace slowlight::runtime::verbs {
namespace {

GuestVector body_of(GuestVector written) {
  return {written.base.as<void>(sizeof(ib_uverbs_cmd_hdr)), written.bytes - sizeof(ib_uverbs_cmd_hdr)};
}

// Posts the requests that follow a command, and then their pieces do, until one fails.
template <class Request>
long post_each(const auto& command, GuestVector body, const auto& post) {
  const uint64_t pieces_at = sizeof command + uint64_t{command.wr_count} * sizeof(Request);
  if (command.wqe_size != sizeof(Request) || pieces_at + command.sge_count * sizeof(rdma::Piece) > body.bytes)
    return -EINVAL;
  const auto requests = body.base.as<const Request>(sizeof command);
  const auto all_pieces = body.base.as<const rdma::Piece>(pieces_at);
  for (uint32_t index = 0, used = 0; index < command.wr_count; ++index) {
    Request request;
    rdma::Piece pieces[rdma::kPiecesMax];
    if (!read_guest(request, requests + index)) return -EFAULT;
    const bool fits = request.num_sge <= std::min(rdma::kPiecesMax, command.sge_count - used);
    if (fits && !copy_from_guest(pieces, all_pieces + used, request.num_sge * sizeof *pieces)) return -EFAULT;
    if (const long error = fits ? post(request, Pieces(pieces, request.num_sge)) : -EINVAL)
      return respond(command.response, index + 1) ?: error;
    used += request.num_sge;
  }
  return respond(command.response, uint32_t{0});
}

// A request of the program's own list, in the form that the library would give it.
long read_listed(const ibv_send_wr& listed, bool is_datagram, ib_uverbs_send_wr& request) {
  request = {listed.wr_id,
             static_cast<uint32_t>(listed.num_sge),
             listed.opcode,
             listed.send_flags,
             {listed.imm_data}};
  if (is_datagram) {
    ibv_ah route;
    if (!read_guest(route, GuestPtr<const ibv_ah>(reinterpret_cast<uintptr_t>(listed.wr.ud.ah))))
      return -EINVAL;
    request.wr.ud = {route.handle, listed.wr.ud.remote_qpn, listed.wr.ud.remote_qkey};
  } else if (listed.opcode > IBV_WR_RDMA_READ) {
    const auto& [address, compare_or_add, swap, key] = listed.wr.atomic;
    request.wr.atomic = {address, compare_or_add, swap, key};
  } else {
    request.wr.rdma = {listed.wr.rdma.remote_addr, listed.wr.rdma.rkey};
  }
  return request.num_sge <= rdma::kPiecesMax ? 0 : -EINVAL;
}

// Shows `take` the requests from `at` on, until one fails. `at` is then that one.
long walk_list(uint64_t& at, bool is_datagram, const auto& take) {
  for (ibv_send_wr listed; at != 0; at = reinterpret_cast<uintptr_t>(listed.next)) {
    ib_uverbs_send_wr request;
    rdma::Piece pieces[rdma::kPiecesMax];
    if (!read_guest(listed, GuestPtr<const ibv_send_wr>(at))) return -EFAULT;
    if (const long error = read_listed(listed, is_datagram, request)) return error;
    const GuestPtr<const void> its_pieces(reinterpret_cast<uintptr_t>(listed.sg_list));
    if (request.num_sge != 0 && !copy_from_guest(pieces, its_pieces, request.num_sge * sizeof *pieces))
      return -EFAULT;
    if (const long error = take(request, Pieces(pieces, request.num_sge))) return error;
  }
  return 0;
}

}  // namespace

long DeviceFile::write(Buffers& buffers) {
  ib_uverbs_cmd_hdr header{};
  const GuestVector written = buffers.vectors().size() == 1 ? buffers.vectors().front() : GuestVector{};
  const long error = current.space != context_.space     ? -EACCES
                     : written.bytes < sizeof header     ? -EINVAL
                     : !read_guest(header, written.base) ? -EFAULT
                                                         : 0;
  if (error == 0) return dispatch(header.command, body_of(written)) ?: static_cast<long>(written.bytes);
  charge_call();
  return error;
}

void DeviceFile::stat(struct stat& status) {
  File::stat(status);
  status.st_mode = S_IFCHR | 0666;
  status.st_rdev = kFirstDeviceNumber + context_.device;
}

long DeviceFile::dispatch(uint32_t number, GuestVector body) {
  switch (number) {
    case IB_USER_VERBS_CMD_POLL_CQ:
      return poll_completions(body);
    case IB_USER_VERBS_CMD_POST_SEND:
      return post_sends(body);
    case verbs_extras::kPostList:
      return post_list(body);
    case IB_USER_VERBS_CMD_POST_RECV:
      return post_receives<Pair>(body);
    case IB_USER_VERBS_CMD_POST_SRQ_RECV:
      return post_receives<SharedQueue>(body);
    default:
      return run_control_command(context_, number, body);
  }
}

long DeviceFile::poll_completions(GuestVector body) {
  using verbs_extras::kGoesOn, verbs_extras::kPollOne, verbs_extras::Stamp;
  end_start_up(this_thread());
  ib_uverbs_poll_cq command{};
  const long error = read_command(command, body);
  const bool is_extended = command.ne & kPollOne;
  const bool goes_on = is_extended && (command.ne & kGoesOn);
  charge_verb(goes_on ? Duration{} : link::port().config.rdma_poll_cost);
  if (error != 0) return error;
  auto* queue = context_.find<Completions>(command.cq_handle);
  if (!queue) return -EINVAL;
  const uint64_t count = std::min(is_extended ? 1 : command.ne, queue->entries.size());
  const auto response =
      guest_writable(GuestPtr<uint64_t>(uint64_t{command.response}),
                     sizeof count + count * (sizeof(ib_uverbs_wc) + (is_extended ? sizeof(Stamp) : 0)));
  if (!response) return -EFAULT;
  *response.data = count;
  auto* entries = reinterpret_cast<ib_uverbs_wc*>(response.data + 1);
  if (is_extended && count != 0)
    *reinterpret_cast<Stamp*>(entries + 1) = stamp_of(queue->entries.front().time);
  std::generate_n(entries, count, [&] { return queue->entries.pop_front().plain; });
  if (count == 0 && !goes_on) note_empty_poll(queue);
  return 0;
}

std::optional<Rdma::Poll> DeviceFile::poll_in(GuestVector written) const {
  struct {
    ib_uverbs_cmd_hdr header;
    ib_uverbs_poll_cq command;
  } whole;
  if (written.bytes != sizeof whole || !read_guest(whole, written.base) ||
      whole.header.command != IB_USER_VERBS_CMD_POLL_CQ ||
      (whole.command.ne & verbs_extras::kPollOne && whole.command.ne & verbs_extras::kGoesOn) ||
      current.space != context_.space)
    return std::nullopt;
  const auto* queue = context_.find<Completions>(whole.command.cq_handle);
  return queue ? std::optional(Rdma::Poll{whole.command.response, queue}) : std::nullopt;
}

long DeviceFile::post_sends(GuestVector body) {
  end_start_up(this_thread());
  charge_verb();
  ib_uverbs_post_send command;
  if (const long error = read_command(command, body)) return error;
  Pair* pair = context_.find<Pair>(command.qp_handle);
  if (!pair) return -EINVAL;
  return post_each<ib_uverbs_send_wr>(
      command, body, [&](const auto& request, Pieces pieces) { return pair->post_send(request, pieces); });
}

long DeviceFile::post_list(GuestVector body) {
  end_start_up(this_thread());
  charge_verb();
  verbs_extras::PostList command;
  if (const long error = read_command(command, body)) return error;
  Pair* pair = context_.find<Pair>(command.pair);
  if (!pair) return -EINVAL;
  uint64_t at = command.first;
  if (command.refused == 0) {
    uint32_t before = 0;
    const auto check = [&](const auto& request, Pieces pieces) {
      return pair->check_send(request, pieces, before++);
    };
    if (const long error = walk_list(at, pair->is_datagram(), check)) return error;
    at = command.first;
  }
  const auto post = [&](const auto& request, Pieces pieces) { return pair->post_send(request, pieces); };
  const long error = walk_list(at, pair->is_datagram(), post);
  if (error != 0 && command.refused != 0) respond(command.refused, at);
  return error;
}

template <class Queue>
long DeviceFile::post_receives(GuestVector body) {
  charge_verb();
  ib_uverbs_post_recv command;  // a shared queue's has the same layout
  if (const long error = read_command(command, body)) return error;
  auto* queue = context_.find<Queue>(command.qp_handle);
  if (!queue) return -EINVAL;
  return post_each<ib_uverbs_recv_wr>(command, body, [&](const auto& request, Pieces pieces) {
    return queue->post_receive(request.wr_id, pieces);
  });
}

}  // namespace slowlight::runtime::verbs
