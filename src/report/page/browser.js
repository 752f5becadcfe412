// Shows the report in a page, with Plotly. It comes last in the page's one script.
let drawing = Promise.resolve();  // figures are drawn in turn

const ruler = document.createElement('canvas').getContext('2d');

function widthOf(text, size) {
  ruler.font = `${size}px ${FONT}`;
  return ruler.measureText(text).width;
}

async function loadPlotly() {
  const packed = await fetch('data:;base64,' + document.getElementById('plotly').textContent);
  const source = await new Response(packed.body.pipeThrough(new DecompressionStream('gzip'))).text();
  add(document.head, 'script', source);
}

function add(parent, tag, text = '', properties = {}) {
  return parent.appendChild(Object.assign(document.createElement(tag), {textContent: text}, properties));
}

function addTable(parent, header, rows) {
  const table = add(add(parent, 'div', '', {className: 'scrolls'}), 'table');
  const head = add(table, 'tr');
  header.forEach(name => add(head, 'th', name));
  for (const cells of rows) {
    const row = add(
        table, 'tr', '', {className: cells.includes('BROKEN') || cells.includes('aborted') ? 'broken' : ''});
    cells.forEach(cell => add(row, 'td', cell));
  }
}

function clear(parent) {
  parent.querySelectorAll('.js-plotly-plot').forEach(plot => Plotly.purge(plot));
  parent.replaceChildren();
}

function addFolded(parent, text, isOpen, fill) {
  const details = add(parent, 'details', '', {open: isOpen});
  add(details, 'summary', text);
  if (isOpen) return fill(details);
  return details.addEventListener('toggle', () => fill(details), {once: true});
}

// Fills a section now, and anew whenever another of the options is chosen.
function addChoice(parent, id, text, options, fill, folderOf, first = 0) {
  const choice = add(add(parent, 'label', text + ' ', {hidden: options.length < 2}), 'select', '', {id});
  options.forEach(option => add(choice, 'option', option));
  const section = add(parent, 'section', '', {id: id + '-shown'});
  choice.selectedIndex = first;
  choice.onchange = () => {
    choice.disabled = true;
    clear(section);
    fill(section, choice.selectedIndex);
    drawing.then(() => choice.disabled = false);
  };
  choice.onchange();
}

// Whether a trace's point, as it is drawn, lies within the axes. A bar or a stretch does while some of it shows.
function isInView(plot, trace, i) {
  const placeOn = (id, value, offset = 0) => {
    const axis = plot._fullLayout[id.replace(/^./, '$&axis')],
          [from, to] = axis.range.map(end => axis.r2l(end));
    return (axis.d2l(value) + offset - from) / (to - from);
  };
  if (trace.meta === 'stretches') {  // each is its two ends and a gap
    const from = i - i % 3, up = placeOn(trace.yaxis, trace.y[from]);
    return placeOn(trace.xaxis, trace.x[from]) <= 1 && placeOn(trace.xaxis, trace.x[from + 1]) >= 0 &&
        up >= 0 && up <= 1;
  }
  const half = trace.type === 'bar' ? (trace.width ?? 0.8) / 2 : 0, up = placeOn(trace.yaxis, trace.y[i]);
  if (placeOn(trace.xaxis, trace.x[i], half) < 0 || placeOn(trace.xaxis, trace.x[i], -half) > 1) return false;
  if (trace.type === 'bar') return plot.layout.barmode === 'stack' || !(up < 0);
  return !(up < 0 || up > 1);
}

// Fits ticks that Plotly does not choose, and the faults' marks, to what a zoom has left in view.
function followZoom(plot, panels, notes, ticksFor) {
  plot.on('plotly_relayout', changes => {
    if (!Object.keys(changes).some(key => key.includes('range'))) return;
    const update = marksOf(panels, plot._fullLayout.xaxis.range, notes);
    for (const name of panels.flatMap((_, i) => ['xaxis' + idOf(i), 'yaxis' + idOf(i)])) {
      const ticks = ticksFor[name[0]]?.(plot._fullLayout[name].range) ?? {};
      for (const key of Object.keys(ticks)) update[`${name}.${key}`] = ticks[key];
    }
    Plotly.relayout(plot, update);
  });
}

function addSaveButtons(parent, plot, {downloadName, panels}) {
  add(parent, 'button', 'Save as SVG').onclick = () => Plotly.downloadImage(
      plot, {format: 'svg', filename: downloadName, width: plot.clientWidth, height: plot.layout.height});
  add(parent, 'button', 'Save as CSV').onclick = () => {
    const isShown = (trace, i) =>
        plot.data[trace].visible !== 'legendonly' && isInView(plot, plot.data[trace], i);
    const href = URL.createObjectURL(new Blob([csvOf(panels, isShown)], {type: 'text/csv'}));
    Object.assign(document.createElement('a'), {download: downloadName + '.csv', href}).click();
  };
}

async function draw(plot, {panels, traces, xaxis, yaxis, notes, ticksFor, hasLegendBeside, style, layoutFor}) {
  let legendHeight = hasLegendBeside ? 0 : 30;
  await Plotly.newPlot(
      plot, traces, {...style, ...layoutFor(plot.clientWidth, legendHeight, xaxis, yaxis)},
      {displayModeBar: false, doubleClick: 'reset'});  // else a second one lets the legend move the axes
  const zoomed = (axis, {range, dtick, tickvals, ticktext, autorange}) =>
      ({...axis, range, dtick, tickvals, ticktext, autorange});
  const arrange = () => Plotly.relayout(
      plot,
      layoutFor(
          plot.clientWidth, legendHeight, zoomed(xaxis, plot.layout.xaxis),
          zoomed(yaxis, plot.layout.yaxis)));
  // Only a legend that is drawn tells its height.
  const fit = async () => {
    if (!plot.clientWidth || !plot.layout) return;
    if (plot.clientWidth !== plot.layout.width) await arrange();
    const needed = hasLegendBeside ? 0 : Math.max(30, plot._fullLayout.legend?._height ?? 0);
    if (needed === legendHeight) return;
    legendHeight = needed;
    await arrange();
  };
  await fit();
  new ResizeObserver(() => requestAnimationFrame(fit)).observe(plot);
  followZoom(plot, panels, notes, ticksFor);
}

function showFigure(parent, figure) {
  const element = add(parent, 'figure', '', {className: figure.panels.length > 1 ? 'wide' : ''});
  const plot = add(element, 'div');
  addSaveButtons(add(add(element, 'figcaption', figure.caption), 'div'), plot, figure);
  drawing = drawing.then(() => plot.isConnected && draw(plot, figure));
}

const main = document.querySelector('main');
await loadPlotly();
addReport(main, JSON.parse(document.getElementById('data').textContent));
await drawing;
main.dataset.drawn = 'yes';
