// The figures over virtual time. Each function takes some runs, which have their `group`: one, or one of
// each.

const folderNameOf = run => run.folder.split('/').filter(Boolean).at(-1);

// The only group has no name that would fit one of its runs.
const nameOfRun = run => data.groups[run.group].parts.length ? nameOf(run.group) : folderNameOf(run);

// The first points may be finer than the rest.
function startOfPoint({first_ns, step_ns, fine}, point) {
  const early = Math.min(point, fine?.points ?? 0);
  return first_ns + early * (fine?.step_ns ?? 0) + (point - early) * step_ns;
}

// A value that stands for a stretch of time is drawn at its middle, and saved with its start.
function steadyTrace(label, colour, axis, column, y) {
  const start_ns = y.map((_, i) => startOfPoint(axis, i));
  return {
    label,
    x: start_ns.map((ns, i) => (ns + startOfPoint(axis, i + 1)) / 2e6),
    y,
    line: jaggedLineOf(colour),
    marker: {size: 3},
    mode: y.length === 1 || y.includes(null) ? 'lines+markers' : 'lines',
    numbers: {start_ns, [column]: y},
  };
}

function addTimeFigure(grid, title, caption, panels, yaxis, covered = []) {
  const [first, last] =
      extent(tracesIn(panels)
                 .flatMap(trace => trace.x.at(-1) === null ? trace.x : [trace.x[0], trace.x.at(-1)])
                 .filter(x => x != null));
  const margin = (last - first) * 0.01 || 0.001;
  return addFigure(grid, title, caption, panels, {
    xaxis: {title: 'Time, ms', range: [first - margin, last + margin]},
    yaxis: linearAxis(
        yaxis, tracesIn(panels).flatMap(trace => trace.y).concat(covered),
        panels.flatMap(panel => panel.faults)),
  });
}

// A panel for each run. Lines of one name have one colour.
function panelsByRun(runs, linesOf, traceOf) {
  const names = distinct(runs.flatMap(run => linesOf(run).map(line => line.name)));
  return runs.map(run => ({
                    title: data.groups[run.group].label,
                    faults: run.faults,
                    traces: linesOf(run).map(line => traceOf(line, names.indexOf(line.name), run)),
                  }));
}

const stepOf = axes => distinct(axes.flatMap(axis => axis.fine ? [axis.fine, axis] : [axis])
                                     .map(axis => `${rounded(axis.step_ns / 1e3)} µs`))
                           .join(' or ');
const someOf = (shown, all, what) => all > shown ? ` Of ${count(all)} ${what}, ${shown} are drawn.` : '';

function whichPorts(runs) {
  const most = runs.reduce((a, b) => b.all_ports.count > a.all_ports.count ? b : a);
  const some = someOf(most.queues.length, most.all_ports.count, 'measured ports');
  return some &&
      `${some} They have the highest peaks of their queues${most.faults.length ? ', or a fault' : ''}.`;
}

function addGoodput(grid, runs) {
  const answers =
      runs.some(run => run.goodput.is_draft) ? ' A run under way is a draft, without late reports.' : '';
  const each = `The mean over each ${stepOf(runs.map(run => run.goodput))}.${answers}`,
        yaxis = {title: 'Goodput, Gb/s'};
  const most = runs.map(run => run.goodput).reduce((a, b) => b.count > a.count ? b : a);
  const flows = panelsByRun(
      runs, run => run.goodput.flows,
      (flow, colour, run) => steadyTrace(flow.name, colour, run.goodput, 'gbps', flow.gbps));
  addTimeFigure(
      grid, 'Goodput of each flow',
      `${each} A line is a TCP or SCTP connection, or else a pair of hosts.` +
          someOf(most.flows.length, most.count, 'such') +
          (most.count > most.flows.length ? ' They are the largest.' : ''),
      flows, yaxis);
  const totals = panelsOf(
      runs,
      shown => shown.map(
          run => steadyTrace(nameOfRun(run), colourOf(run.group), run.goodput, 'gbps', run.goodput.total)));
  addTimeFigure(grid, 'Total goodput', `${each} Of all the measured receivers together.`, totals, yaxis);
  const shared = runs.filter(run => run.goodput.fairness?.some(index => index !== null));
  if (!shared.length) return;
  const fairness = panelsOf(
      shared,
      shown => shown.map(
          run => steadyTrace(
              nameOfRun(run), colourOf(run.group), run.goodput, 'jain_index', run.goodput.fairness)));
  addTimeFigure(
      grid, 'Fairness over time',
      `Of the goodput in each ${
          stepOf(shared.map(
              run =>
                  run.goodput))}, among the measured pairs of hosts that had a flow under way throughout it.`,
      fairness, {title: 'Jain’s index'}, [1]);
}

// Each of `lines` has a `label`, a `colour`, a `group`, `faults` and a port's `curves`. Those of one run get
// its `title`.
function addPortFigures(grid, lines, [queues, distribution], title, which = '') {
  const panels = (key, traceOf) =>
      panelsOf(lines.filter(line => line.curves[key]), shown => shown.map(traceOf))
          .map(panel => ({...panel, title: title ?? panel.title}));
  const step = stepOf(lines.map(line => line.curves));
  const peaks = panels(
      'bytes',
      ({label, colour, curves}) => steadyTrace(
          label, colour, curves, 'queue_max_bytes',
          curves.bytes.map(bytes => bytes ?? (curves.gaps_are_empty ? 0 : null))));
  const gaps =
      lines.every(line => line.curves.gaps_are_empty) ? '' : ' In a gap the port was not among the busiest.';
  addTimeFigure(
      grid, queues, `The peak of each ${step}.${gaps}${which}`, peaks,
      {title: 'Queue, bytes', tickformat: '~s'});
  const shares =
      panels('distribution', ({label, colour, curves: {distribution: x}}) => {
        const y = x.map((_, i) => i / 10);
        return {label, x, y, mode: 'lines', line: lineOf(colour), numbers: {queue_mean_bytes: x, percent: y}};
      }).map(({title, traces}) => ({title, traces}));
  if (shares.length) {
    const spans = distinct(
        lines.map(line => line.curves.measured_ns.map(ns => decimal(ns / 1e6)).join(' to ') + ' ms'));
    addFigure(
        grid, distribution,
        `Of the mean in each interval of the measured time${spans.length === 1 ? ', ' + spans[0] : ''}.${
            which}`,
        shares, {
          xaxis: linearAxis(
              {title: 'Queue, bytes', tickformat: '~s'}, tracesIn(shares).flatMap(trace => trace.x)),
          yaxis: {title: 'Time, %', range: [0, 101]}
        });
  }
}

// One port is overlaid, and of several each run has a panel.
function addUtilization(grid, runs) {
  if (!runs.length) return null;
  const traceOf = (label, colour, port) => steadyTrace(label, colour, port, 'utilization', port.utilization);
  const ports = distinct(runs.flatMap(run => run.queues.map(port => port.name))),
        isOverlaid = ports.length === 1 && runs.length > 1;
  const panels = isOverlaid ?
      panelsOf(
          runs, shown => shown.map(run => traceOf(nameOf(run.group), colourOf(run.group), run.queues[0]))) :
      panelsByRun(runs, run => run.queues, (port, colour) => traceOf(port.name, colour, port));
  return addTimeFigure(
      grid, isOverlaid ? `Utilization of ${ports[0]}` : 'Utilization over time',
      `The share of each ${stepOf(runs.map(run => run.all_ports))} that was spent sending.${
          whichPorts(runs)}`,
      panels, {title: 'Utilization', tickformat: '.4~%'}, [1]);
}

function addPauses(grid, runs) {
  if (!runs.length) return null;
  const most = runs.map(run => run.pauses).reduce((a, b) => b.count > a.count ? b : a);
  const some = someOf(most.ports.length, most.count, 'measured ports that were paused');
  const panels = panelsByRun(
      runs, run => run.pauses.ports,
      (port, colour, run) => steadyTrace(port.name, colour, run.pauses, 'paused_share', port.share));
  return addTimeFigure(
      grid, 'Pauses over time',
      `The share of each ${stepOf(runs.map(run => run.pauses))} in which PFC held any priority.` +
          (some && `${some} They were paused longest.`) +
          (runs.every(run => run.queues[0].gaps_are_empty) ?
               '' :
               ' A port counts only while it was among the busiest.'),
      panels, {title: 'Paused', tickformat: '.4~%'}, [1]);
}

function addPortsOfRun(grid, {group, faults, queues, all_ports}) {
  const lines = queues.map((curves, colour) => ({label: curves.name, colour, group, faults, curves}));
  if (!queues[0].gaps_are_empty)
    lines.unshift({label: 'the deepest at each moment', colour: 7, group, faults, curves: all_ports});
  return addPortFigures(
      grid, lines, ['Queues over time', 'Distribution of the queues'], data.groups[group].label,
      whichPorts([{faults, queues, all_ports}]));
}

// Runs are overlaid at one port, of those that are drawn for all of them, or else at all their ports
// together.
function addPortsOfRuns(parent, runs) {
  const at = (run, name) => run.queues.find(queue => queue.name === name);
  const names = runs[0].queues.map(queue => queue.name).filter(name => runs.every(run => at(run, name)));
  const options = runs.every(run => run.queues.length === 1) && names.length ?
      names :
      ['all that were measured', ...names];
  return addChoice(parent, 'port', 'Port', options, (section, index) => {
    const name = options[index];
    const lines = runs.map(run => ({
                             ...run,
                             label: nameOf(run.group),
                             colour: colourOf(run.group),
                             curves: at(run, name) ?? run.all_ports
                           }));
    return addPortFigures(
        addGrid(section), lines,
        names.includes(name) ? [`Queue at ${name}`, `Distribution of the queue at ${name}`] :
                               ['The deepest queue at each moment', 'Distribution of the deepest queue']);
  }, () => '');
}

function addSeries(grid, runs, heading = 'Over time') {
  for (const name of distinct(runs.flatMap(run => run.series.map(series => series.name)))) {
    const seriesOf = run => run.series.find(series => series.name === name), having = runs.filter(seriesOf);
    const most = having.map(seriesOf).reduce((a, b) => b.count > a.count ? b : a);
    const column = most.column || (['panel', 'series', 'time_ns'].includes(name) ? name + '_value' : name);
    const traceOf = ({name: label, ns, values}, colour) => ({
      label,
      x: ns.map(time => time / 1e6),
      y: values,
      mode: ns.length < 50 ? 'lines+markers' : 'lines',
      line: jaggedLineOf(colour),
      numbers: {time_ns: ns, [column]: values},
    });
    const panels = most.count === 1 && having.length > 1 ?
        panelsOf(
            having,
            shown => shown.map(
                run => traceOf({...seriesOf(run).lines[0], name: nameOf(run.group)}, colourOf(run.group)))) :
        panelsByRun(having, run => seriesOf(run).lines, traceOf);
    const isThinned = having.some(run => seriesOf(run).lines.some(line => line.is_thinned));
    addTimeFigure(
        grid, `${heading}: ${name}`,
        someOf(most.lines.length, most.count, 'lines') +
            (isThinned ?
                 ' Long lines keep the lowest and the highest point of each thousandth of their time.' :
                 ''),
        panels, {title: plain(name), exponentformat: 'SI'});
  }
}

// Of the time in which a tier's point was counted.
function lengthOfPoint(tier, point) {
  const [from, to] = tier.counted_ns, start = startOfPoint(tier, point), end = startOfPoint(tier, point + 1);
  return Math.max(Math.min(end, to) - Math.max(start, from), 0) || end - start;
}

// One run has a line for each tier. Several have a panel for each.
function addTiersOverTime(grid, runs) {
  const tiers = runs.flatMap(run => run.tier_curves), step = stepOf(tiers);
  const which = runs.every(run => run.queues[0].gaps_are_empty) ?
      '' :
      ' A port counts only while it was among the busiest.';
  for (const [column, title, unit, caption] of [
           [
             'paused_ports', 'Pauses', 'Measured ports paused',
             `The mean number of measured ports that PFC held in each ${step}. NICs are not among them.`
           ],
           ['marks', 'Marks', 'Packets marked at measured ports', `At the measured ports, in each ${step}.`],
           ['trims', 'Trims', 'Packets trimmed at measured ports', `At the measured ports, in each ${step}.`],
           ['drops', 'Drops', 'Packets dropped by measured queues', `In each ${step}, without links’ losses.`],
           [
             'queue_max_bytes', 'Queues', 'Deepest queue, bytes',
             `The peak of the measured ports in each ${step}.`
           ],
  ]) {
    const names = distinct(tiers.map(tier => tier.name))
                      .filter(name => tiers.some(tier => tier.name === name && tier[column]));
    // Runs may differ in their steps, so counts become rates.
    const isCount = unit.startsWith('Packets');
    const traceOf = (label, colour, tier, run) => steadyTrace(
        label, colour, tier, isCount ? column + '_per_us' : column,
        tier[column]?.map((value, i) => isCount ? value * 1e3 / lengthOfPoint(tier, i) : value) ??
            run.all_ports.bytes.map(() => 0));
    const tierOf = (run, name) => run.tier_curves.find(tier => tier.name === name);
    const panels = runs.length === 1 ?
        panelsByRun(
            runs, run => run.tier_curves, (tier, colour, run) => traceOf(tier.name, colour, tier, run)) :
        names.flatMap(
            name => panelsOf(
                        runs.filter(run => tierOf(run, name)),
                        shown => shown.map(
                            run => traceOf(nameOf(run.group), colourOf(run.group), tierOf(run, name), run)))
                        .map(panel => ({...panel, title: joined([name, panel.title])})));
    if (names.length)
      addTimeFigure(
          grid, `${title} over time, by tier`, caption + which, panels,
          {title: unit + (isCount ? ', per µs' : ''), exponentformat: 'SI'});
  }
}

function addTimelines(grid, runs) {
  const traceOf = (label, line, stretches) => {
    const time_ns = stretches.flatMap(([, from, to]) => [from, to, null]),
          host = stretches.flatMap(([at]) => [at, at, null]);
    return {
      label,
      x: time_ns.map(ns => ns === null ? null : ns / 1e6),
      y: host,
      mode: 'lines',
      meta: 'stretches',
      line,
      numbers: {time_ns, host}
    };
  };
  for (const name of distinct(runs.flatMap(run => run.timelines.map(job => job.name)))) {
    const jobOf = run => run.timelines.find(job => job.name === name), jobs = runs.map(jobOf).filter(Boolean);
    const panels =
        runs.filter(jobOf).map(run => ({
                                 title: data.groups[run.group].label,
                                 faults: run.faults,
                                 traces: [
                                   traceOf('sending', {color: COLOURS[5], width: 4}, jobOf(run).sending),
                                   traceOf('critical path', {color: COLOURS[1], width: 6}, jobOf(run).path)
                                 ],
                               }));
    const longest = jobs.reduce((a, b) => b.path_flows > a.path_flows ? b : a);
    addTimeFigure(
        grid, `Timeline of ${name}`,
        'When each host had a flow of the job under way. In the gaps it computed or waited; those under a 300th of the job are closed.' +
            someOf(distinct(jobs[0].sending.map(([host]) => host)).length, jobs[0].senders, 'senders') +
            someOf(longest.path.length, longest.path_flows, 'flows on the critical path'),
        panels, {title: 'Sending host', ...wholeNumbers(tracesIn(panels).flatMap(trace => trace.y))});
  }
}

// Ticks at no fraction, and room below the first for a thick line.
function wholeNumbers(values) {
  const [least, most] = extent(values.filter(value => value !== null)), room = 0.5 + (most - least) / 25;
  return {
    range: [least - room, most + room],
    ticksFor: ([from, to]) => ({dtick: 2 ** Math.max(0, Math.ceil(Math.log2((to - from) / 10)))})
  };
}

const hasTimeFigures = run => run.goodput || run.queues.length || run.series.length || run.timelines.length;

function addOverTime(parent, runs) {
  const grid = addGrid(parent), withGoodput = runs.filter(run => run.goodput),
        withPorts = runs.filter(run => run.queues.length);
  if (withGoodput.length) addGoodput(grid, withGoodput);
  addUtilization(grid, withPorts.filter(run => run.queues[0].utilization));
  addPauses(grid, withPorts.filter(run => run.pauses));
  addTimelines(grid, runs);
  addTiersOverTime(grid, runs.filter(run => run.tier_curves.length));
  addSeries(grid, runs);
  if (withPorts.length && runs.length === 1) addPortsOfRun(grid, runs[0]);
  if (withPorts.length && runs.length > 1) addPortsOfRuns(parent, withPorts);
}
