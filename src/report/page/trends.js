// Any column of sweep.csv against a setting, with a line for each value of the other settings.
const TIER_COLUMNS = ['paused_ns', 'marks', 'trims', 'packets_dropped', 'peak_queue_bytes'];
const MAIN_COLUMNS =
    ['job_completion_ns', 'slowdown_mean', 'slowdown_p99', 'jain_index', 'incast_mean_ns', 'retransmissions'];
const COLUMN_NAMES = new Map(Object.entries({
  slowdown_mean: 'Mean slowdown',
  slowdown_p50: 'Median slowdown',
  slowdown_p95: '95th-percentile slowdown',
  slowdown_p99: '99th-percentile slowdown',
  slowdown_p999: '99.9th-percentile slowdown',
  jain_index: 'Jain’s index',
  job_completion_ns: 'Job completion time',
  incast_mean_ns: 'Mean incast time',
  paused_ns: 'Paused time',
  marks: 'Marks',
  trims: 'Trims',
  packets_dropped: 'Drops',
  peak_queue_bytes: 'Deepest queue',
  retransmissions: 'Retransmissions',
  offered_load: 'Offered load',
  carried_load: 'Carried load',
}));
const TICKS_NAMED = 8;
const RATE = '_per_load_ms';

// A column's values are drawn divided by its `scale`.
function describe(column) {
  if (column.endsWith(RATE)) {
    const {name, axisTitle, scale} = describe(column.slice(0, -RATE.length));
    return {name: name + ' per ms of load', axisTitle: axisTitle + ' per ms of load', scale};
  }
  const isTime = column.endsWith('_ns') && !column.startsWith('program_');
  const name = COLUMN_NAMES.get(column) ?? (isTime ? column.slice(0, -3) : column);
  return {
    name,
    axisTitle: plain(name) +
        (isTime                            ? ', µs' :
             column === 'peak_queue_bytes' ? ', bytes' :
                                             ''),
    scale: isTime ? 1e3 : 1
  };
}

const partOf = (group, key) => group.parts.find(part => part.key === key);
const hasAmounts = (groups, key) => groups.every(group => partOf(group, key).amount !== null);

// The x axis, and each group's place on it and its line. Settings that are no amounts stand side by side.
// Unfinished groups are in no figure, and no line passes over them. They keep their colours, as in others.
function arrangeAgainst(all, key) {
  const groups = all.filter(group => group.means.length), unfinished = all.filter(group => !group.means.length);
  const restOf = ({parts}) =>
      joined(parts.filter(part => part.key !== key && part.key !== 'status').map(part => part.text));
  const parts = groups.map(group => partOf(group, key)), isAmount = hasAmounts(groups, key);
  const rests = groups.map(restOf);
  const inStep = isAmount ? distinct(parts.flatMap(part => part.in_step)) : [];
  const also = inStep.length ? `with changing ${inStep.join(' and ')}` : '';
  const labels = rests.map((rest, i) => joined([rest, also]) || (isAmount ? 'all runs' : parts[i].text)),
        lines = distinct(labels);
  const texts = distinct(parts.map(part => part.text)), amounts = distinct(parts.map(part => part.amount));
  const isAxisNamed = !isAmount && !rests.some(Boolean);
  const nameIn = group => joined(group.parts.filter(part => isAxisNamed || part.key !== key).map(part => part.text));
  const names = distinct(all.map(nameIn));
  const places = groups.map(({means, yardstick}, i) => {
    const colour = names.indexOf(nameIn(groups[i])),
          aside = rests[i] ? 0.7 * (lines.indexOf(labels[i]) - (lines.length - 1) / 2) / lines.length : 0;
    return {
      means,
      yardstick,
      label: labels[i],
      colour,
      value: isAmount ? parts[i].value : parts[i].text,
      aside,
      amount: parts[i].amount
    };
  });
  if (!isAmount) return {key, places, texts, gaps: []};
  const gaps = unfinished.filter(group => partOf(group, key)?.amount != null).map(group => ({
    label: labels[rests.indexOf(restOf(group))],
    amount: partOf(group, key).amount
  })).concat(groups.flatMap((group, i) => (group.gaps[key] ?? []).map(amount => ({label: labels[i], amount}))));
  const [least, most] = extent(amounts), margin = (most - least) / 20 || 1;
  const xaxis = least > 0 && most >= 16 * least ? logAxis(plain(key), amounts) :
                                                  {title: plain(key), range: [least - margin, most + margin]};
  const ticksFor = range => ticksOfAmounts(parts, xaxis.type === 'log' ? range.map(end => 10 ** end) : range);
  return {key, places, gaps, xaxis: {...xaxis, ticksFor}};
}

// At the setting's values. A zoom that leaves fewer than two gets round amounts, in the unit of the greatest.
function ticksOfAmounts(parts, [from, to]) {
  const all = distinct(parts.map(part => part.amount)).sort((a, b) => a - b);
  const shown = all.filter(amount => from <= amount && amount <= to);
  const valueOf = amount => parts.find(part => part.amount === amount).value;
  if (shown.length >= Math.min(2, all.length)) {
    const tickvals = shown.filter((_, i) => i % Math.ceil(shown.length / TICKS_NAMED) === 0);
    return {tickvals, ticktext: tickvals.map(amount => plain(valueOf(amount)))};
  }
  const greatest = valueOf(all.at(-1)), unit = all.at(-1) / parseFloat(greatest) || 1;
  const step = roundStep((to - from) / unit / 5), first = Math.ceil(from / unit / step);
  const numbers = Array.from({length: Math.floor(to / unit / step) - first + 1}, (_, i) => (first + i) * step);
  return {
    tickvals: numbers.map(number => number * unit),
    ticktext: numbers.map(number => Number(number.toPrecision(12)) + plain(greatest.replace(/^.*[\d.]/, '')))
  };
}

// Its line is broken at each of the `gaps` that lies between two of its points.
function withGaps(points, gaps) {
  return points.flatMap((point, i) => {
    const isApart = i > 0 && gaps.some(gap => points[i - 1].amount < gap.amount && gap.amount < point.amount);
    return isApart ? [{...point, x: null}, point] : [point];
  });
}

// An entry of the legend alone.
const remarkTrace = (label, symbol, color) =>
    ({label, x: [null], y: [null], mode: 'markers', marker: {symbol, color, size: 8}});

// An infinite mean is an arrow at `top`.
function trendTrace(points, {key, texts}, column, top) {
  const {scale} = describe(column), {label, colour} = points[0],
        margins = points.map(point => (point.margin ?? 0) / scale);
  return {
    label,
    x: points.map(point => point.x),
    y: points.map(point => point.x === null ? null : point.mean === null ? top : point.mean / scale),
    mode: texts ? 'markers' : 'lines+markers',
    line: lineOf(colour),
    hoverinfo: 'text',
    marker: {
      color: lineOf(colour).color,
      opacity: 1,
      symbol: points.map(point => (point.mean === null ? 'triangle-up' : 'circle') + (point.isFew ? '-open' : '')),
      size: points.map(
          point => point.mean === null ? 13 :
              texts                    ? 10 :
                                         7)
    },
    text: points.map(
        point => plain(`${label}: ${point.mean === null ? 'infinite' : rounded(point.mean / scale)}, ${point.seeds} ${point.seeds > 1 ? 'seeds' : 'seed'}`)),
    error_y: {
      visible: margins.some(Boolean),
      color: lineOf(colour).color,
      thickness: 1,
      width: 3,
      array: margins,
      arrayminus: margins
    },
    numbers: {
      [key]: points.map(point => point.value),
      [column]: points.map(point => orInfinity(point.mean)),
      [column + '_ci95']: points.map(point => point.margin),
      seeds: points.map(point => point.seeds)
    },
  };
}

// `panelOfRow` gives the title of a row's panel, or false to leave the row out.
function addTrend(grid, against, column, suffix, panelOfRow, isWantedIfZero) {
  const {name, axisTitle, scale} = describe(column);
  const panelOfPlace = (place, row) => joined([panelOfRow(row), column.startsWith('slowdown') && place.yardstick]);
  const points = against.places.flatMap(
      place => place.means.filter(row => row.figures[column] && panelOfRow(row) !== false)
                   .map(row => ({
                          ...place,
                          panel: panelOfPlace(place, row),
                          isTier: 'tier' in row,
                          seeds: row.seeds,
                          isUneven: row.has_cool_down && column + RATE in row.figures,
                          mean: row.figures[column][0],
                          margin: row.figures[column][1]
                        })));
  if (!points.some(point => isWantedIfZero || point.mean !== 0)) return;
  const texts = against.texts?.filter(text => points.some(point => point.value === text));
  points.forEach(point => point.x = texts ? texts.indexOf(point.value) + point.aside : point.amount);
  const seedsMax = extent(points.map(point => point.seeds))[1];
  points.forEach(point => point.isFew = point.seeds < seedsMax);
  const finite = points.filter(point => point.mean !== null),
        [least, most] = extent(finite.map(point => point.mean / scale));
  const highest = extent(finite.map(point => (point.mean + point.margin) / scale))[1];
  const isLog = least > 0 && (column.startsWith('slowdown') || most > 20 * least),
        top = (highest || 1) * (isLog ? 2 : 1.15);
  const covered = [highest, ...finite.length < points.length ? [top] : []];
  const lowest = extent(finite.map(point => Math.max((point.mean - point.margin) / scale, least / 2)))[0];
  const isIdleTier = title =>
      most > 0 && points.every(point => point.panel !== title || (point.isTier && !point.mean));
  const panels = distinct(points.map(point => point.panel)).filter(title => !isIdleTier(title)).map(title => {
    const own =
        points.filter(point => point.panel === title).sort((a, b) => a.colour - b.colour || a.x - b.x);
    const labels = distinct(own.map(point => point.label));
    const traces = labels.map(label => {
      const gaps = against.gaps.concat(against.places).filter(gap => gap.label === label);
      const line = own.filter(point => point.label === label);
      return trendTrace(texts ? line : withGaps(line, gaps), against, column, top);
    });
    for (const place of against.places) {
      const {label, colour, means} = place, isHere = row => panelOfRow(row) !== false && panelOfPlace(place, row) === title;
      if (labels.includes(label) || !means.some(isHere)) continue;
      labels.push(label);
      traces.push(remarkTrace(`${label}: no value`, 'circle', lineOf(colour).color));
    }
    if (own.some(point => point.isFew))
      traces.push(remarkTrace(`fewer than ${seedsMax} seeds`, 'circle-open', '#444'));
    return {title, traces};
  });
  const caption = (column === 'jain_index' ? 'Of the flows’ sizes over their times. ' : '') +
      (points.some(point => point.seeds > 1) ? 'The mean of the seeds, with its 95% interval.' :
                                               'One seed.') +
      (finite.length < points.length ? ' An arrow is infinite, because flows were unfinished.' : '');
  const tickformat = highest < 1e5 ? ',~r' : '~s';
  const span = points.some(point => point.isUneven) ? ', with each run’s own cool-down' : '';
  const yaxis = isLog ?
      logAxis(axisTitle, [lowest, ...covered, ...column.startsWith('slowdown') ? [1] : []], tickformat) :
      linearAxis({title: axisTitle, tickformat}, [-highest / 30, ...covered, least]);
  addFigure(grid, `${name} against ${against.key}${suffix}${span}`, caption, panels, {
    xaxis: against.xaxis ?? namesAxis(texts),
    yaxis: finite.length < points.length ? withInfinity(yaxis, top) : yaxis,
  });
}

function addColumn(grid, against, column, classes) {
  for (const name of classes) {
    addTrend(grid, against, column, `, ${name}`, row => row.class === name && row.size === 'all' && '', true);
    const sizes = distinct(
        against.places.flatMap(({means}) => means.filter(row => row.class === name).map(row => row.size)));
    if (sizes.length > 2)
      addTrend(
          grid, against, column, `, ${name} by size`,
          row => row.class === name && row.size !== 'all' && row.size, true);
  }
  addTrend(grid, against, column, '', row => !row.class && !row.tier && '', true);
  addTrend(grid, against, column, ', by tier', row => row.tier ?? false, true);
}

// Where cool-downs give runs unequal traffic, counts are compared as rates. A burst has only its total.
function addComparable(grid, against, column, suffix, panelOfRow) {
  const isUneven = against.places.some(({means}) => means.some(row => row.has_cool_down));
  const hasRate = row => isUneven && column + RATE in row.figures;
  const isBurst = row => column in row.figures && !hasRate(row);
  if (isUneven) addTrend(grid, against, column + RATE, suffix, row => !isBurst(row) && panelOfRow(row));
  addTrend(grid, against, column, suffix, row => !hasRate(row) && panelOfRow(row));
}

function addMainColumns(grid, against, classes) {
  for (const column of MAIN_COLUMNS) {
    for (const name of classes.slice(0, OPEN_CLASSES))
      addTrend(grid, against, column, `, ${name}`, row => row.class === name && row.size === 'all' && '');
    addComparable(grid, against, column, '', row => !row.class && !row.tier && '');
  }
  for (const column of TIER_COLUMNS) addComparable(grid, against, column, ', by tier', row => row.tier ?? false);
}

// Each of `all` has its `parts` and its `means`. Amounts are offered first.
function addTrends(parent, all) {
  const groups = all.filter(group => group.means.length), rows = groups.flatMap(group => group.means);
  const keys = (groups[0]?.parts ?? [])
                   .map(part => part.key)
                   .filter(key => groups.every(group => partOf(group, key)))
                   .filter(key => distinct(groups.map(group => partOf(group, key).text)).length > 1)
                   .sort((a, b) => hasAmounts(groups, b) - hasAmounts(groups, a));
  if (!keys.length) return;
  const classes = distinct(rows.map(row => row.class).filter(Boolean));
  const columns = distinct(rows.flatMap(row => Object.keys(row.figures))).sort();
  const isZero = column => rows.every(row => !row.figures[column] || row.figures[column][0] === 0);
  add(parent, 'h2', 'Against a setting');
  let lastColumn = 0;  // it stays when the setting changes
  addChoice(parent, 'against', 'Setting', keys, (section, chosen) => {
    const against = arrangeAgainst(all, keys[chosen]);
    addChoice(
        section, 'column', 'Figure', ['the main ones', ...columns],
        (shown, index) => {
          lastColumn = index;
          if (index)
            addColumn(addGrid(shown), against, columns[index - 1], classes);
          else
            addMainColumns(addGrid(shown), against, classes);
        },
        index => index === 0           ? '' :
            isZero(columns[index - 1]) ? null :
                                         'columns/' + fileNameOf(columns[index - 1]),
        lastColumn);
  }, chosen => 'against-' + fileNameOf(keys[chosen]));
}
