#include "contract/wait_resolver.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace slowlight::contract {

void WaitResolver::begin() {
  client_.read_graph(&header_, sizeof header_, 0);
  reported_.resize(header_.flows.count / 8 + 1);
  for (uint64_t place = 0; place < header_.roots.count; ++place) {
    const uint32_t node = at(header_.roots, place);
    const waits::Shape shape = shape_of(node);
    make_ready(node, shape, {shape.earliest_ns, shape.earliest_ns, Release::kNone});
    run_unhindered();
  }
}

void WaitResolver::report(uint32_t flow, int64_t done_ns) {
  reported_until_ns_ = std::max(reported_until_ns_, done_ns);
  uint64_t place = 0;
  for (uint64_t end = header_.flows.count; place < end;) {
    const uint64_t middle = (place + end) / 2;
    at(header_.flows, middle).id < flow ? place = middle + 1 : end = middle;
  }
  if (place == header_.flows.count) return;
  const waits::Source source = at(header_.flows, place);
  if (source.id != flow || (reported_[place / 8] >> place % 8 & 1) != 0) return;
  reported_[place / 8] |= 1 << place % 8;
  ++reports_;
  const uint32_t end = at(header_.flows, place + 1).first_edge;
  for (uint32_t edge = source.first_edge; edge < end; ++edge)
    arrive(at(header_.edges, edge).node, {done_ns, done_ns, flow});
  run_unhindered();
}

int64_t WaitResolver::advance(int64_t now_ns) {
  for (;;) {
    Processor* first = nullptr;
    int64_t next_ns = kNeverNs;
    for (Processor* processor : processors_) {
      if (processor->queue.empty()) continue;
      const Ready& next = processor->queue[0];
      const int64_t needed_ns =
          std::max(next.time.ns, processor->free.ns) + (next.is_begin_awaited ? 0 : next.delay_ns);
      next_ns = std::min(next_ns, needed_ns);
      if (first == nullptr || first->queue[0] > next) first = processor;
    }
    if (first == nullptr || (first->queue[0].time.ns > reported_until_ns_ && next_ns > now_ns))
      return next_ns;
    take_next(*first);
    run_unhindered();
  }
}

void WaitResolver::take_next(Processor& processor) {
  const Ready taken = processor.queue[0];
  std::pop_heap(processor.queue.begin(), processor.queue.end(), std::greater());
  processor.queue.pop_back();
  if (taken.delay_ns != 0 && std::exchange(processor.tied_ns, taken.time.ns) != taken.time.ns) {
    processor.free_before_tied = processor.free;
    processor.reports_before_tied = reports_;
  }
  // Only a choice at a report's own time was made too soon. And what awaits a node's begin cannot pass it.
  if (taken.delay_ns != 0 && (taken.time.ns != reported_until_ns_ || taken.is_begin_awaited))
    processor.tied_ns = INT64_MIN;
  const bool passes =
      taken.delay_ns == 0 && taken.time.ns == processor.tied_ns && reports_ != processor.reports_before_tied;
  Moment& free = passes ? processor.free_before_tied : processor.free;
  free = run(taken.node, free.ns > taken.time.ns ? free : taken.time);
}

void WaitResolver::arrive(uint32_t node, Moment time) {
  Partial* partial = partials_.chain(node);
  while (partial != nullptr && partial->node != node) partial = partial->chained;
  if (partial == nullptr) {
    const waits::Shape shape = shape_of(node);
    if (shape.terms == 1) return make_ready(node, shape, time);
    partials_.insert(arena_,
                     *(partial = arena_.create<Partial>(Partial{node, 0, shape.needed, shape.terms, time})));
  }
  partial->ready.raise_to(time);
  if (++partial->arrived == partial->needed) make_ready(node, shape_of(node), partial->ready);
  if (partial->arrived != partial->terms) return;
  partials_.remove(*partial);
  arena_.destroy(partial);
}

void WaitResolver::make_ready(uint32_t node, const waits::Shape& shape, const Moment& time) {
  const Ready ready{node, time, shape.delay_ns, shape.is_begin_awaited != 0};
  if (shape.processor == waits::kNoProcessor) return unhindered_.push_back(arena_, ready);
  while (processors_.size() <= shape.processor) processors_.push_back(arena_.create<Processor>(arena_));
  Vector<Ready>& queue = processors_[shape.processor]->queue;
  queue.push_back(ready);
  std::push_heap(queue.begin(), queue.end(), std::greater());
}

// Returns when it is over.
WaitResolver::Moment WaitResolver::run(uint32_t node, const Moment& begin) {
  const waits::Node own = at(header_.nodes, node);
  const waits::Shape shape = at(header_.shapes, own.shape);
  Moment over{begin.ns + shape.delay_ns, begin.cause_ns, begin.cause};
  over.raise_to({shape.earliest_ns, shape.earliest_ns, Release::kNone});
  if (shape.role != WaitRole::kStep)
    client_.on_release({own.id, shape.role, over.ns, over.cause, 0, over.ns - over.cause_ns}, shape.audience);
  const uint32_t end = at(header_.nodes, node + 1).first_edge;
  for (uint32_t place = own.first_edge; place < end; ++place) {
    const waits::Edge edge = at(header_.edges, place);
    arrive(edge.node, edge.is_from_begin ? begin : over);
  }
  return over;
}

void WaitResolver::run_unhindered() {
  while (!unhindered_.empty()) {
    const Ready ready = unhindered_.pop_front();
    run(ready.node, ready.time);
  }
}

}  // namespace slowlight::contract
