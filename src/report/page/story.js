// One flow's story: what the run recorded around it while it was under way.
function tellOf({flow, src, dst, bytes, slowdown, from_ns, to_ns, after, ...story}) {
  const what = `Flow ${flow}, of class ${story.class}, goes from h${src} to h${dst} and has ${
      bytes ? count(bytes) + ' bytes' : 'no end'}.`;
  if (from_ns === undefined) return `${what} It was never under way.`;
  const end = slowdown === null ? 'was unfinished when the run ended' :
                                  `was done, with a slowdown of ${rounded(slowdown)},`;
  return `${what} It could begin at ${decimal(from_ns / 1e6)} ms${
             after < 0 ? '' : `, after flow ${after},`} and ${end} at ${decimal(to_ns / 1e6)} ms.` +
      (Object.keys(story.drops.lines).length ? '' : ' No packet between its hosts was dropped in that time.');
}

function addStory(parent, run) {
  const {story, faults, group} = run, heading = `Flow ${story.flow}`;
  add(parent, 'h3', story.is_chosen ? heading : 'The slowest flow');
  add(parent, 'p', tellOf(story), {id: 'story'});
  const grid = addGrid(parent);
  for (const [curves, title, column, unit, caption] of [
           [
             story.goodput, 'goodput', 'gbps', 'Goodput, Gb/s',
             'Of all flows from its sender to its receiver.'
           ],
           [
             story.rivals, 'other flows at its hosts', 'flows', 'Flows under way',
             'At the middle of each step.'
           ],
           [
             story.queues, 'queues on its paths', 'queue_max_bytes', 'Queue, bytes',
             'Of the measured ports on any of its shortest paths. In a gap, ports.csv has no row for them.'
           ],
           [story.drops, 'drops', 'packets', 'Packets dropped', 'Of all packets between its two hosts.'],
  ]) {
    const traces = Object.entries(curves?.lines ?? {})
                       .map(([label, y], colour) => steadyTrace(label, colour, curves, column, y));
    if (!traces.some(trace => trace.y.some(Boolean))) continue;
    addTimeFigure(
        grid, `${heading}: ${title}`, `${caption} A step is ${stepOf([curves])}.`,
        [{title: data.groups[group].label, faults, traces}], {title: unit, exponentformat: 'SI'});
  }
  addSeries(grid, [{...run, series: story.series ?? []}], heading);
}
