// The figures of jobs, and of each class of flows. In the data, null stands for infinity.
const orInfinity = value => value ?? Infinity;

// Bars from `least` to `most`, where there are several seeds.
const spreadOf = (y, least, most, seeds) => ({
  visible: seeds > 1,
  thickness: 1,
  width: 3,
  array: most.map((end, i) => end - y[i]),
  arrayminus: least.map((end, i) => y[i] - end),
});

// A bar for each job and group, with a line at its ideal. A job that some seed left unfinished has no bar.
function jobPanels(which, suffix, idealOf) {
  const bars = data.jobs.flatMap(({name, series}, place) => series.map(one => ({...one, name, place})));
  const colours = distinct(bars.map(bar => colourOf(bar.group))).sort((a, b) => a - b),
        width = 0.8 / colours.length;
  const xOf = bar => bar.place + (colours.indexOf(colourOf(bar.group)) - (colours.length - 1) / 2) * width;
  return panelsOf(
      bars,
      shown =>
          [...distinct(shown.map(bar => bar.group)).map(group => {
            const own = shown.filter(bar => bar.group === group),
                  column = key => own.map(bar => bar[which][key]);
            const y = own.map(bar => bar.unfinished ? 0 : bar[which].value),
                  ends = key => column(key).map((end, i) => y[i] && end);
            return {
              label: nameOf(group),
              type: 'bar',
              x: own.map(xOf),
              y,
              width: 0.92 * width,
              marker: {color: lineOf(colourOf(group)).color},
              error_y: spreadOf(y, ends('least'), ends('most'), own[0].seeds),
              textposition: 'outside',
              textangle: -90,
              constraintext: 'none',
              text: own.map(bar => bar.unfinished ? 'unfinished' : ''),
              hoverinfo: 'y+name',
              numbers: {
                job: own.map(bar => bar.name),
                [which]: column('value').map(orInfinity),
                ['least' + suffix]: column('least').map(orInfinity),
                ['most' + suffix]: column('most').map(orInfinity),
                ideal_us: own.map(bar => bar.ideal_us),
                seeds: own.map(bar => bar.seeds)
              },
            };
          }),
           {
             label: 'ideal',
             mode: 'lines',
             line: {color: '#000', width: 2, dash: 'dot'},
             hoverinfo: 'y+name',
             x: shown.flatMap(bar => [xOf(bar) - width / 2, xOf(bar) + width / 2, null]),
             y: shown.flatMap(bar => [idealOf(bar), idealOf(bar), null]),
           }]);
}

function addJobs(parent) {
  const grid = addGrid(parent), xaxis = namesAxis(data.jobs.map(job => job.name));
  const caption =
      'From a job’s start until its last flow is done. A bar is the mean of the seeds, and its line spans them.';
  for (const [title, which, suffix, idealOf, unit] of [
           ['Job completion time', 'completion_us', '_us', bar => bar.ideal_us, 'Completion time, µs'],
           ['Job completion time over its ideal', 'over_ideal', '', () => 1, 'Times the ideal']]) {
    const panels = jobPanels(which, suffix, idealOf);
    const tops = tracesIn(panels).flatMap(({y, error_y}) => y.map((at, i) => at + (error_y?.array[i] ?? 0)));
    addFigure(
        grid, title, caption, panels,
        {barmode: 'overlay', xaxis, yaxis: linearAxis({title: unit, tickformat: ',~r'}, tops)});
  }
  addTable(
      parent,
      ['Job', 'Group', 'Seeds', 'Unfinished', 'Completion, µs (95% interval)', 'Ideal, µs', 'Over ideal'],
      data.jobs.flatMap(
          ({name, series}) => series.map(
              one =>
                  [name, data.groups[one.group].label, count(one.seeds), count(one.unfinished),
                   withMargin(one.completion_us, 1), one.ideal_us?.toFixed(1) ?? '', withMargin(one.over_ideal)])));
}

// Then the groups stand side by side.
const hasOneBin = series => new Set(series.flatMap(one => one.slowdown.map(bin => bin.bytes))).size === 1;

// For the legend, whose entry stands for a line in each panel: their numbers of flows and of seeds, in turn.
function countsOf(series, name) {
  const lines = panelsOf(series, shown => shown.find(one => nameOf(one.group) === name)).map(panel => panel.traces);
  const flows = lines.map(one => count(one?.slowdown.reduce((sum, bin) => sum + bin.flows, 0) ?? 0)).join(' / ');
  const each = lines.map(one => one?.seeds ?? 0), seeds = (distinct(each).length > 1 ? each : [each[0]]).join(' / ');
  return ` (${flows} flow${flows === '1' ? '' : 's'}${extent(each)[1] > 1 ? `, ${seeds} seeds` : ''})`;
}

// Where only some seeds' percentile is infinite, the bar has no cap, and runs on to an arrow at `top`.
function withOpenEnds(trace, top) {
  const {label, x, y, line, numbers} = trace;
  const open = y.map((_, i) => i).filter(i => numbers.most[i] === Infinity && numbers.slowdown[i] < Infinity);
  if (!open.length) return [trace];
  open.forEach(i => trace.error_y.array[i] = 0);
  return [trace, {
    label,
    x: open.flatMap(i => [x[i], x[i], null]),
    y: open.flatMap(i => [y[i], top, null]),
    mode: 'lines+markers',
    line: {color: line.color, width: 1},
    marker: {symbol: 'triangle-up-open', size: open.flatMap(() => [0, 9, 0]), opacity: 1, line: {width: 1}},
    text: open.flatMap(i => [trace.text[i], 'infinite for some seed', '']),
    hoverinfo: 'text',
  }];
}

// A percentile that falls on an unfinished flow is infinite, and is drawn as an arrow above all the others.
function slowdownPanels(series, which, top) {
  return panelsOf(series, shown => shown.map(({group, seeds, slowdown}) => {
    const values = key => slowdown.map(bin => orInfinity(bin[which][key]));
    const heights = key => values(key).map(value => Math.min(value, top));
    const y = heights('value');
    return {
      label: nameOf(group),
      name: plain(nameOf(group) + countsOf(series, nameOf(group))),
      x: hasOneBin(series) ? [colourOf(group)] : slowdown.map(bin => bin.bytes),
      y,
      mode: 'lines+markers',
      line: lineOf(colourOf(group)),
      hoverinfo: 'text',
      marker: {
        symbol: slowdown.map(
            bin => bin[which].value === null ? 'triangle-up' :
                bin.unfinished               ? 'circle-open' :
                                               'circle'),
        size: slowdown.map(bin => bin.unfinished || hasOneBin(series) ? 11 : 6),
        opacity: 1,
      },
      text: slowdown.map(
          bin => `${rounded(bin[which].value) || 'infinite'} up to ${count(bin.bytes)} bytes<br>` +
              `${count(bin.flows)} flows, ${count(bin.unfinished)} unfinished`),
      error_y: spreadOf(y, heights('least'), heights('most'), seeds),
      numbers: {
        bytes_up_to: slowdown.map(bin => bin.bytes),
        slowdown: values('value'),
        least: values('least'),
        most: values('most'),
        flows: slowdown.map(bin => bin.flows),
        unfinished: slowdown.map(bin => bin.unfinished)
      },
    };
  }).flatMap(trace => withOpenEnds(trace, top)), slowdownPanelOf);
}

function addSlowdownTables(parent, series) {
  const figures = ['mean', 'p50', 'p95', 'p99', 'p99.9'];
  addTable(
      parent, ['Group', 'Size', 'Flows', 'Unfinished', ...figures, 'Outlived the load'],
      series.flatMap(
          ({group, table}) => table.map(
              row =>
                  [data.groups[group].label, row.size, count(row.flows), count(row.unfinished),
                   ...figures.map(key => row[key]?.toFixed(2) ?? 'infinite'),
                   row.outlived === undefined ? '' : count(row.outlived)])));
  const seeded = series.filter(one => one.means);
  if (!seeded.length) return;
  add(parent, 'p', 'The mean of the seeds’ own figures, with its 95% interval:');
  addTable(
      parent, ['Group', 'Size', 'Seeds', ...figures],
      seeded.flatMap(
          ({group, table, means}) => table.map(
              ({size}) =>
                  [data.groups[group].label, size, count(means[size].seeds),
                   ...figures.map(key => withMargin(means[size][key]))])));
}

function addFlowClass(parent, {name, series}) {
  if (data.jobs.some(job => job.name === name))
    add(parent, 'p',
        'A job is done only when its last flow is. To rank transports by that, see Jobs: percentiles can give another order.');
  const grid = addGrid(parent);
  const caption = 'Each point holds the flows up to its size. Bars span the seeds. ' +
      'A ring has unfinished flows; an arrow is infinite because of them, and a hollow one is so for some seed.';
  for (const [title, which] of [['Median', 'median'], ['99th-percentile', 'tail'], ['Mean', 'mean']]) {
    const values = series.flatMap(one => one.slowdown.flatMap(bin => Object.values(bin[which])));
    const top = 2 * Math.max(1, ...values.filter(Boolean));
    const panels = slowdownPanels(series, which, top), traces = tracesIn(panels);
    const barEnds = traces.flatMap(
        ({y, error_y}) => y.flatMap((at, i) => error_y ? [at - error_y.arrayminus[i], at + error_y.array[i]] : at ?? []));
    const yaxis = logAxis(`${title} slowdown`, [1, ...barEnds], '~g');
    addFigure(grid, `${title} slowdown, ${name}`, caption, panels, {
      xaxis: hasOneBin(series) ? {
        range: [-1, extent(traces.flatMap(trace => trace.x))[1] + 1],
        showticklabels: false,
        ticks: '',
        showgrid: false
      } :
                                 logAxis('Flow size, bytes', traces.flatMap(trace => trace.x).filter(Boolean)),
      yaxis: traces.some(trace => trace.y.includes(top)) ? withInfinity(yaxis, top) : yaxis,
    });
  }
  const panels = panelsOf(series, shown => shown.map(({group, times}) => {
    const x = times.map(point => point.us), y = times.map(point => point.percent);
    return {
      label: nameOf(group),
      x,
      y,
      mode: 'lines',
      line: lineOf(colourOf(group)),
      numbers: {completion_us: x, percent: y}
    };
  }));
  addFigure(
      grid, `Completion time, ${name}`, 'A curve that ends below 100% has unfinished flows.', panels, {
        xaxis: logAxis('Completion time, µs', tracesIn(panels).flatMap(trace => trace.x), ',~r'),
        yaxis: {title: 'Flows, %', range: [0, 101]},
      });
  addSlowdownTables(parent, series);
}
