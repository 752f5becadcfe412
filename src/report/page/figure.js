// What every figure is made with. Text goes in through textContent or plain() only.
//
// These scripts describe each figure as Plotly does, and touch no page. They call add, addTable, addFolded,
// addChoice, showFigure and widthOf, which browser.js supplies in a page, and files.js for figures in files.
// There they run as ECMAScript 5, where only arrays can be spread or looped over.
let data, runs;  // of the scenario that is shown, or of the whole report if it has none
let titleEnding = '';
const COLOURS = ['#0072b2', '#d55e00', '#009e73', '#cc79a7', '#e69f00', '#56b4e9', '#000000', '#999999'];
const FAULTS_NAMED = 8;
const PANEL_PIXELS_MIN = 280;
const FONT = 'Helvetica, Arial, sans-serif';
const DASHES = ['solid', 'dash', 'dot', 'dashdot', 'longdash'];

// Plotly reads a few HTML tags in its labels.
const plain = text => text.replaceAll('&', '&amp;').replaceAll('<', '&lt;').replaceAll('>', '&gt;');
const count = number => String(number).replace(/\d+/, whole => whole.replace(/\B(?=(\d{3})+$)/g, ','));
const decimal = number => count(Number(number.toPrecision(15)));
const rounded = number => number === null ? '' : decimal(Number(number.toPrecision(3)));
const percent = share => share == null ? '' : `${(100 * share).toFixed(1)}%`;
const distinct = items => Array.from(new Set(items));
const joined = texts => texts.filter(Boolean).join(', ');
const extent =
    values => [Math.min, Math.max].map(pick => values.reduce((a, b) => pick(a, b), values[0] ?? 1));
const withMargin = ({value, margin}, digits = 2) =>
    (value?.toFixed(digits) ?? 'infinite') + (margin === null ? '' : ` ± ${margin.toFixed(digits)}`);
const addGrid = parent => add(parent, 'div', '', {className: 'figures'});

// Smooth curves differ in their dashes too, for print without colour. Jagged ones do only once colours run
// out.
const lineOf = i => ({color: COLOURS[i % COLOURS.length], dash: DASHES[i % DASHES.length], width: 2});
const jaggedLineOf = i => ({...lineOf(i), dash: lineOf(Math.floor(i / COLOURS.length)).dash, width: 1.3});

// One key of the groups' labels may give each of its values a panel. The rest of a label decides the colour.
let panelKey;
const panelPartOf = group => data.groups[group].parts.find(part => part.key === panelKey);
const panelOf = group => panelPartOf(group)?.text ?? '';
const slowdownPanelOf = group => joined([panelOf(group), data.groups[group].yardstick]);
const nameOf = group =>
    joined(data.groups[group].parts.filter(part => part.key !== panelKey).map(part => part.text)) ||
    data.groups[group].label;
const colourOf = group => distinct(data.groups.map((_, other) => nameOf(other))).indexOf(nameOf(group));

// Sorts things that each have a `group` into panels, and gives `tracesOf` those of one.
function panelsOf(things, tracesOf, titleOf = panelOf) {
  const amount = group => panelPartOf(group)?.amount ?? Number.MAX_VALUE;
  const titles =
      distinct(things.map(thing => thing.group).sort((a, b) => amount(a) - amount(b)).map(titleOf));
  return titles.map(title => {
    const own = things.filter(thing => titleOf(thing.group) === title);
    return {title, traces: tracesOf(own), faults: own.flatMap(thing => thing.faults ?? [])};
  });
}

const hasTitles = panels => panels.some(panel => panel.title);
const tracesIn = panels => panels.flatMap(panel => panel.traces);

// The least round step that is at least `least`.
function roundStep(least) {
  const unit = 10 ** Math.floor(Math.log10(least));
  return unit * [1, 2, 2.5, 5, 10, 20].find(step => step * unit >= least);
}

const multiples = ([least, most], step) => Array.from(
    {length: Math.floor(most / step) - Math.ceil(least / step) + 1},
    (_, i) => (Math.ceil(least / step) + i) * step);

// Ticks that neither miss a span of logarithms nor crowd it: at powers of ten, at 1, 2 and 5, or evenly. They
// are listed, since Plotly would carry a zoom's small step over to the whole range when the zoom is undone.
function logTicksFor([least, most]) {
  const from = 10 ** least, to = 10 ** most, digits = most - least > 2.4 ? [1] : [1, 2, 5];
  const values = most - least > 0.7 ?
      multiples([least - 1, most], 1).flatMap(power => digits.map(digit => digit * 10 ** power)) :
      multiples([from, to], roundStep((to - from) / 4));
  return {tickvals: values.filter(value => from <= value && value <= to)};
}

// A place for each name, at 0, 1, 2 and so on.
const namesAxis = names => ({
  names,
  tickvals: names.map((_, i) => i),
  ticktext: names.map(plain),
  range: [-0.6, names.length - 0.4],
  showgrid: false
});

// Fits such names under a panel of `pixels`: in a few lines each, or else upright. They take `depth` pixels
// more than a number.
function fitNames({names, ...axis}, pixels) {
  if (!names) return {axis, depth: 0};
  const lines = names.map(name => wrapped(name, pixels / names.length - 6, 13));
  const isLevel = lines.every((own, i) => own.length <= Math.min(3, names[i].split(' ').length));
  if (isLevel) {
    return {
      axis: {...axis, tickangle: 0, ticktext: lines.map(own => own.join('<br>'))},
      depth: 17 * Math.max(0, extent(lines.map(own => own.length))[1] - 2)
    };
  }
  return {
    axis: {...axis, tickangle: -90},
    depth: Math.max(0, extent(names.map(name => widthOf(name, 13)))[1] - 35)
  };
}

// It covers `values`.
function logAxis(title, values, tickformat = '~s') {
  const [least, most] = extent(values).map(Math.log10);
  const margin = 0.05 * (most - least) + 0.01, range = [least - margin, most + margin];
  return {title, type: 'log', tickformat, range, ticksFor: logTicksFor};
}

// From zero. Plotly finds no range by itself for panels that share an axis. Faults' names get room at the
// top.
function linearAxis(axis, values, faults = []) {
  const [least, most] = extent([0, ...values.filter(value => value !== null)]);
  const room = 0.05 + 0.055 * Math.min(distinct(faults.map(fault => fault.text)).length, FAULTS_NAMED);
  if (least === most) return {range: [0, 1 + room], dtick: 1, ...axis};
  return {range: [least * 1.05, most + (most - least) * room], ...axis};
}

// Arrows stand at `top`, so that height is marked as infinite, and no number stands near it or above.
function withInfinity(axis, top) {
  const isLog = axis.type === 'log', at = isLog ? Math.log10(top) : top;
  const ticksFor = ([from, to]) => {
    const last = Math.min(to, at - 0.08 * (to - from));
    const numbers = isLog ? logTicksFor([from, to]).tickvals : multiples([from, to], roundStep((to - from) / 6));
    const below = numbers.filter(value => (isLog ? Math.log10(value) : value) <= last);
    return {tickvals: [...below, top], ticktext: [...below.map(decimal), '∞']};
  };
  return {...axis, ticksFor};
}

// As in sweep.csv, text that a spreadsheet would run as a formula gets an apostrophe.
function csvCell(value) {
  if (typeof value !== 'string') return value === Infinity ? 'inf' : value ?? '';
  const text = /^\s*[=+\-@]/.test(value) ? `'${value}` : value;
  return /[",\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

// A row for each point that `isShown`, given its trace's index and its own. A trace's `numbers` are its
// columns, by name.
function csvOf(panels, isShown) {
  const names = distinct(tracesIn(panels).flatMap(trace => Object.keys(trace.numbers ?? {})));
  const start = (title, label) => (hasTitles(panels) ? [title, label] : [label]).map(csvCell).join(',');
  const rows = [[start('panel', 'series'), ...names.map(csvCell)].join(',')];
  panels.flatMap(({title, traces}) => traces.map(trace => ({title, ...trace})))
      .forEach(({title, label, x, numbers}, index) => {
        if (!numbers) return;
        const first = start(title, label);
        x.forEach((at, i) => {
          if (at !== null && isShown(index, i))
            rows.push(`${first},${names.map(name => csvCell(numbers[name]?.[i])).join(',')}`);
        });
      });
  return rows.join('\n') + '\n';
}

// A name for each that is in view, and a band for it or for each of its episodes. A brief one shows by its
// edges. One that lasts throughout would only tint the whole figure.
function markFaults(marks, faults, id, [first, last]) {
  const inView = spans =>
      spans.map(([from, until]) => [Math.max(from / 1e6, first), Math.min((until ?? Infinity) / 1e6, last)])
          .filter(([x0, x1]) => x0 < last && x1 > first);
  const wholeOf = fault => inView([[fault.from_ns, fault.until_ns]])[0];
  const shown = Array.from(new Map(faults.map(fault => [fault.text, fault])).values()).filter(wholeOf);
  shown.forEach((fault, i) => {
    const at = {xref: 'x' + id, yref: `y${id} domain`}, {text} = fault, [x0, x1] = wholeOf(fault);
    const spans = faults.filter(own => own.text === text)
                      .flatMap(own => own.episodes_ns ? inView(own.episodes_ns) : [[x0, x1]]);
    for (const [from, until] of Array.from(new Map(spans.map(span => [span.join(), span])).values())) {
      if (from <= first && until >= last) continue;
      marks.shapes.push({
        ...at,
        type: 'rect',
        x0: from,
        x1: until,
        y0: 0,
        y1: 1,
        layer: 'below',
        fillcolor: '#b3261e1c',
        line: {width: 1.5, color: '#b3261e80'}
      });
    }
    if (i >= FAULTS_NAMED) return;
    const isLate = x0 > (first + last) / 2, more = i === FAULTS_NAMED - 1 ? shown.length - FAULTS_NAMED : 0;
    marks.annotations.push({
      ...at,
      x: isLate ? x1 : x0,
      xanchor: isLate ? 'right' : 'left',
      y: 1,
      yanchor: 'top',
      yshift: -14 * i,
      text: plain(text) + (more ? `, and ${more} more: zoom in` : ''),
      showarrow: false,
      font: {size: 11, color: '#b3261e'},
    });
  });
}

// As lines of at most `width` pixels. They break after a space or a comma, and a longer word anywhere.
function wrapped(text, width, size) {
  const fits = part => widthOf(part, size) <= width, lines = [''];
  for (const part of (text.match(/[^ ,]*(?:, ?| )|[^ ,]+/g) ?? [])
           .flatMap(word => fits(word) ? [word] : Array.from(word)))
    lines.push(fits(lines.at(-1) + part) ? lines.pop() + part : part);
  return lines.map(plain);
}

// The panels' headings and faults, while the x axis shows `range`.
function marksOf(panels, range, notes) {
  const marks = {shapes: [], annotations: [...notes]};
  panels.forEach(({heading, faults}, i) => {
    const id = idOf(i),
          above = {xref: `x${id} domain`, yref: `y${id} domain`, x: 0.5, y: 1, yanchor: 'bottom'};
    if (heading.length) marks.annotations.push({...above, text: heading.join('<br>'), showarrow: false});
    if (faults?.length) markFaults(marks, faults, id, range);
  });
  return marks;
}

// Plotly writes a zoom into the range that it is given, so no two axes may share one.
const styledAxis = own => ({
  showline: true,
  linecolor: '#444',
  ticks: 'outside',
  gridcolor: '#eceff3',
  zeroline: false,
  automargin: true,
  ...own,
  ...own.range ? {range: own.range.slice()} : {},
  title: {text: own.title ?? '', standoff: 8, font: {size: 14}},
});

// Plotly's name for a panel's axes follows the x or y.
const idOf = panel => panel === 0 ? '' : panel + 1;

// Rows of panels that share their axes, as many abreast as `pixels` allow, over a legend. It gives each panel
// its `heading`: the lines of its title.
function layoutOf(title, panels, pixels, legendHeight, xaxis, yaxis) {
  const room = pixels - 90, most = Math.max(1, Math.floor(room / PANEL_PIXELS_MIN));
  const columns = Math.min(panels.length === 4 ? 2 : 3, panels.length, most);
  const sideGap = 0.035, width = (1 + sideGap) / columns - sideGap;
  panels.forEach(panel => panel.heading = hasTitles(panels) ? wrapped(panel.title, width * room, 13) : []);
  const headings = 17 * extent(panels.map(panel => panel.heading.length))[1],
        lines = wrapped(title, pixels - 20, 15);
  const {axis: fitted, depth} = fitNames(xaxis, width * room);
  const panelHeight = 290, gap = 72 + headings + depth;
  const height = Math.ceil(panels.length / columns) * (panelHeight + gap) - gap;
  const margin = {t: 30 + 20 * lines.length + headings, r: 20, l: 70, b: 70 + depth + legendHeight};
  const legend = {orientation: 'h', x: 0.5, xanchor: 'center', y: -(56 + depth) / height, yanchor: 'top'};
  const layout = {
    width: pixels,
    height: height + margin.t + margin.b,
    margin,
    legend: {...legendHeight ? legend : {}, traceorder: 'normal'},
    title: {
      text: lines.join('<br>'),
      font: {size: 15},
      y: 1,
      yanchor: 'top',
      pad: {t: lines.length > 1 ? 25 : 14}
    },
  };
  panels.forEach((_, i) => {
    const id = idOf(i), left = i % columns * (width + sideGap);
    const top = 1 - Math.floor(i / columns) * (panelHeight + gap) / height;
    const across = [left, Math.min(left + width, 1)], up = [Math.max(top - panelHeight / height, 0), top];
    const inner = left > 0 ? {title: '', showticklabels: false} : {};
    layout['xaxis' + id] = styledAxis({...fitted, domain: across, anchor: 'y' + id, matches: i ? 'x' : null});
    layout['yaxis' + id] =
        styledAxis({...yaxis, ...inner, domain: up, anchor: 'x' + id, matches: i ? 'y' : null});
  });
  return layout;
}

const fileNameOf = title => title.toLowerCase()
                                .replaceAll('µ', 'u')
                                .replaceAll('’', '')
                                .replace(/[^a-z0-9]+/g, '-')
                                .slice(0, 120)
                                .replace(/^-|-$/g, '') ||
    'unnamed';

// Each panel has a `title`, `traces` that have a `label`, and perhaps `faults`. A label is in the legend
// once. An axis may have `ticksFor`, which gives its ticks for a range.
function addFigure(parent, name, caption, given, {xaxis: x, yaxis: y, notes = [], hasLegendBeside, ...more}) {
  const [xaxis, yaxis] = [x, y].map(({ticksFor, ...axis}) => ({...axis, ...ticksFor?.(axis.range)}));
  // A lone panel too must say whose it is, where the page has other groups or its run has not completed.
  const keepsTitles = given.length > 1 || data.groups.some(group => group.parts.length);
  const panels = given.map(panel => ({...panel, title: keepsTitles ? panel.title : ''}));
  const labels = new Set(), title = name + titleEnding;
  const traces = panels.flatMap((panel, i) => panel.traces.map(({label, numbers, ...trace}) => {
    const showlegend = !labels.has(label), axes = {xaxis: 'x' + idOf(i), yaxis: 'y' + idOf(i)};
    labels.add(label);
    return {name: plain(label), legendgroup: label, showlegend, ...axes, ...trace};
  }));
  const layoutFor = (pixels, legendHeight, across, up) => ({
    ...layoutOf(title, panels, pixels, legendHeight, across, up),
    ...marksOf(panels, across.range, notes)
  });
  const style = {
    font: {family: FONT, size: 13, color: '#1c2430'},
    colorway: COLOURS,
    hovermode: 'closest',
    showlegend: true,
    ...more
  };
  showFigure(parent, {
    fileName: fileNameOf(name),
    downloadName: fileNameOf(name) + (titleEnding && '-' + fileNameOf(titleEnding)),
    caption,
    panels,
    traces,
    xaxis,
    yaxis,
    notes,
    ticksFor: {x: x.ticksFor, y: y.ticksFor},
    hasLegendBeside,
    style,
    layoutFor
  });
}
