// Paints a figure as SVG, where a page has Plotly do it. It knows the parts of Plotly's description that the
// report uses, and decides nothing about the numbers. All text comes through plain(), which suits XML too.
const DASH_PIXELS = {
  solid: 'none',
  dash: '9 9',
  dot: '3 3',
  dashdot: '9 3 3 3',
  longdash: '15 15'
};
const pixel = number => Math.round(number * 10) / 10;
const eachOr = (value, i) => Array.isArray(value) ? value[i] : value;

function tag(name, attributes, content = '') {
  const pairs =
      Object.keys(attributes)
          .filter(key => attributes[key] !== undefined)
          .map(
              key => ` ${key}="${
                  typeof attributes[key] === 'number' ? pixel(attributes[key]) : attributes[key]}"`);
  return `<${name}${pairs.join('')}${content ? `>${content}</${name}>` : '/>'}\n`;
}

// XML has no way to write most control characters.
const printable = text => text.replace(/[\x00-\x08\x0b\x0c\x0e-\x1f\ufffe\uffff]/g, '\ufffd');
const textAt = (x, y, text, anchor, more = {}) =>
    text.split('<br>')
        .map(
            (line, i) =>
                tag('text', {x, y: y + 1.3 * i * (more['font-size'] ?? 13), 'text-anchor': anchor, ...more},
                    printable(line)))
        .join('');
const stroke = (d, colour, width, dash) => tag(
    'path', {d, fill: 'none', stroke: colour, 'stroke-width': width, 'stroke-dasharray': DASH_PIXELS[dash]});
const segment = (x0, y0, x1, y1) => `M${pixel(x0)} ${pixel(y0)}L${pixel(x1)} ${pixel(y1)}`;
const turned = (degrees, x, y) => ({transform: `rotate(${degrees} ${pixel(x)} ${pixel(y)})`});

function tickText(value, {tickformat, exponentformat}, most) {
  const exact = number => decimal(Number(number.toPrecision(10)));
  if (tickformat === '.4~%') return exact(100 * value) + '%';
  const thousands = Math.min(Math.floor(Math.log10(Math.abs(value)) / 3 + 1e-9), 6);
  return thousands > 0 && (tickformat === '~s' || (exponentformat && most >= 1e4)) ?
      exact(value / 1000 ** thousands) + 'kMGTPE'[thousands - 1] :
      exact(value);
}

// As [value, text].
function ticksOf(axis) {
  if (axis.ticktext) return axis.tickvals.map((value, i) => [value, axis.ticktext[i]]);
  if (axis.ticks === '') return [];
  const [least, most] = axis.type === 'log' ? axis.range.map(end => 10 ** end) : axis.range;
  const values = axis.tickvals ??
      multiples([least, most], axis.dtick ?? roundStep((most - least) / 6))
          .filter(value => least <= value && value <= most);
  return values.map(value => [value, tickText(value, axis, most)]);
}

// From a value to its pixel, where the axis runs from pixel `from` to `to`.
function scaleOf({type, range: [least, most]}, from, to) {
  const factor = (to - from) / (most - least);
  return type === 'log' ? value => from + (Math.log10(Math.max(value, 10 ** (least - 1))) - least) * factor :
                          value => from + (value - least) * factor;
}

function markerAt(x, y, symbol, size, colour) {
  const r = size / 2, paint = symbol.endsWith('-open') ? {fill: 'none', stroke: colour} : {fill: colour};
  return symbol.startsWith('circle') ?
      tag('circle', {cx: x, cy: y, r, ...paint}) :
      tag('path',
          {d: `${segment(x - r, y + r / 2, x + r, y + r / 2)}L${pixel(x)} ${pixel(y - r)}Z`, ...paint});
}

function paintTrace({x, y, mode = '', line = {}, marker = {}, error_y, colour, ...trace}, across, up) {
  const parts = [], path = [];
  y.forEach((value, i) => {
    if (value == null) return;
    const left = across(x[i]), top = up(value), isJoined = y[i - 1] != null;
    if (isJoined && line.shape === 'hvh') path.push(`H${pixel(across((x[i - 1] + x[i]) / 2))}V${pixel(top)}`);
    path.push((isJoined ? 'L' : 'M') + pixel(left) + ' ' + pixel(top));
    if (trace.type === 'bar') {
      const half = across(x[i] + (trace.width ?? 0.8) / 2) - left, base = trace.bases[i];
      parts.push(tag('rect', {
        x: left - half,
        y: up(base + value),
        width: 2 * half,
        height: up(base) - up(base + value),
        fill: colour
      }));
      if (trace.textposition === 'outside' && trace.text[i])
        parts.push(textAt(left + 4, top - 4, trace.text[i], 'start', turned(-90, left + 4, top - 4)));
    }
    if (error_y?.visible) {
      const ends = [up(value - error_y.arrayminus[i]), up(value + error_y.array[i])];
      parts.push(stroke(
          segment(left, ends[0], left, ends[1]) +
              ends.map(end => segment(left - 3, end, left + 3, end)).join(''),
          trace.type === 'bar' ? '#444' : colour, 1));
    }
    // A marker that is hardly wider than its line shows only where there is no line.
    const size = eachOr(marker.size, i) ?? 6;
    if (mode.endsWith('markers') && (size > 3 || (size && !isJoined && y[i + 1] == null)))
      parts.push(markerAt(left, top, eachOr(marker.symbol, i) ?? 'circle', size, colour));
  });
  return (mode.startsWith('lines') && path.length ?
              stroke(path.join(''), colour, line.width ?? 2, line.dash) :
              '') +
      parts.join('');
}

function paintAxes(xaxis, yaxis, {left, right, top, bottom}, across, up) {
  const parts = [];
  for (const [value, text] of ticksOf(xaxis)) {
    const x = across(value);
    if (xaxis.showgrid !== false) parts.push(stroke(segment(x, top, x, bottom), xaxis.gridcolor, 1));
    parts.push(
        stroke(segment(x, bottom, x, bottom + 5), xaxis.linecolor, 1),
        xaxis.tickangle ? textAt(x + 4, bottom + 9, text, 'end', turned(xaxis.tickangle, x + 4, bottom + 9)) :
                          textAt(x, bottom + 19, text, 'middle'));
  }
  let widest = 0;
  for (const [value, text] of ticksOf(yaxis)) {
    const y = up(value);
    parts.push(
        stroke(segment(left, y, right, y), yaxis.gridcolor, 1),
        stroke(segment(left - 5, y, left, y), yaxis.linecolor, 1));
    if (yaxis.showticklabels !== false) parts.push(textAt(left - 7, y + 4.5, text, 'end'));
    widest = Math.max(widest, widthOf(text, 13));
  }
  const x = Math.max(12, left - widest - 18), y = (top + bottom) / 2;
  return parts.join('') + stroke(segment(left, top, left, bottom) + `H${pixel(right)}`, xaxis.linecolor, 1) +
      textAt((left + right) / 2, bottom + 42, xaxis.title.text, 'middle', {'font-size': 14}) +
      textAt(x, y, yaxis.title.text, 'middle', {'font-size': 14, ...turned(-90, x, y)});
}

function paintPanel(layout, traces, id) {
  const {margin, width, height} = layout, xaxis = layout['xaxis' + id], yaxis = layout['yaxis' + id];
  const [left, right] = xaxis.domain.map(share => margin.l + share * (width - margin.l - margin.r));
  const [bottom, top] = yaxis.domain.map(share => height - margin.b - share * (height - margin.t - margin.b));
  const across = scaleOf(xaxis, left, right), up = scaleOf(yaxis, bottom, top);
  const isHere = ({xref = 'x'}) => xref.split(' ')[0] === 'x' + id;
  const bands = layout.shapes.filter(isHere).map(({x0, x1, fillcolor}) => tag('rect', {
                                                   x: across(x0),
                                                   y: top,
                                                   width: across(x1) - across(x0),
                                                   height: bottom - top,
                                                   fill: fillcolor.slice(0, 7),
                                                   'fill-opacity': 0.1,
                                                   stroke: fillcolor.slice(0, 7),
                                                   'stroke-opacity': 0.5,
                                                 }));
  const notes = layout.annotations.filter(isHere).map(
      ({xref = 'x', x, text, xanchor, yanchor, yshift = 0, font}) => textAt(
          xref.endsWith('domain') ? left + x * (right - left) : across(x),
          yanchor === 'top' ? top + 12 - yshift : top + 11 - 17 * text.split('<br>').length, text,
          {left: 'start', right: 'end'}[xanchor] ?? 'middle', {'font-size': font?.size, fill: font?.color}));
  const painted =
      traces.filter(trace => trace.xaxis === 'x' + id).map(trace => paintTrace(trace, across, up));
  return tag('clipPath', {id: 'panel' + id},
             tag('rect', {x: left, y: top, width: right - left, height: bottom - top + 1})) +
      paintAxes(xaxis, yaxis, {left, right, top, bottom}, across, up) +
      tag('g', {'clip-path': `url(#panel${id})`}, bands.concat(painted).join('')) + notes.join('');
}

// In centred rows, from the top down. Returns its `height` and its `picture`.
function legendOf(traces, pixels) {
  const rows = [];
  for (const trace of traces.filter(each => each.showlegend)) {
    const name = trace.name.replaceAll('&lt;', '<').replaceAll('&gt;', '>').replaceAll('&amp;', '&');
    const entry = {
      trace,
      lines: wrapped(name, pixels - 80, 13),
      width: Math.min(widthOf(name, 13), pixels - 80) + 54
    };
    if (!rows.length || rows.at(-1).width + entry.width > pixels - 20) rows.push({width: 0, entries: []});
    rows.at(-1).entries.push({...entry, left: rows.at(-1).width});
    rows.at(-1).width += entry.width;
  }
  let height = 0, picture = '';
  for (const {width, entries} of rows) {
    for (const {trace: {type, mode = '', line = {}, marker, colour}, lines, left} of entries) {
      const x = (pixels - width) / 2 + left, y = height + 10;
      if (type === 'bar') picture += tag('rect', {x: x + 16, y: y - 6, width: 12, height: 12, fill: colour});
      if (mode.startsWith('lines'))
        picture += stroke(segment(x, y, x + 30, y), colour, line.width ?? 2, line.dash);
      if (mode === 'markers') picture += markerAt(x + 22, y, marker?.symbol === 'circle-open' ? marker.symbol : 'circle', 10, colour);
      picture += textAt(x + 36, y + 4.5, lines.join('<br>'), 'start');
    }
    height += 2 + 17 * extent(entries.map(entry => entry.lines.length))[1];
  }
  return {height, picture};
}

// What Plotly would work out by itself: colours, the places of named bars, their stacking, and missing
// ranges.
function completed({traces: given, xaxis, yaxis, style}) {
  const names = xaxis.type === 'category' ? distinct(given.flatMap(trace => trace.x)) : null,
        tops = new Map();
  const traces = given.map((trace, i) => {
    const x = names ? trace.x.map(name => names.indexOf(name)) : trace.x;
    const bases = trace.type === 'bar' ? x.map(at => style.barmode === 'stack' && tops.get(at) || 0) : [];
    bases.forEach((base, point) => tops.set(x[point], base + trace.y[point]));
    return {...trace, x, bases, colour: trace.line?.color ?? trace.marker?.color ?? lineOf(i).color};
  });
  const around = ([least, most]) => [least - 0.6, most + 0.6];
  return {
    traces,
    xaxis: names    ? {...namesAxis(names), ticktext: names} :
        xaxis.range ? xaxis :
                      {...xaxis, range: around(extent(traces.flatMap(trace => trace.x)))},
    yaxis: yaxis.range ? yaxis :
                         linearAxis(
                             {exponentformat: 'SI', ...yaxis},
                             Array.from(tops.values()).concat(traces.flatMap(trace => trace.y))),
  };
}

function svgOf(figure, pixels) {
  const {traces, xaxis, yaxis} = completed(figure), {font, showlegend} = figure.style;
  const legend = legendOf(showlegend ? traces : [], pixels),
        layout = figure.layoutFor(pixels, legend.height + 1, xaxis, yaxis);
  const {width, height} = layout;
  return tag(
      'svg', {
        xmlns: 'http://www.w3.org/2000/svg',
        width,
        height,
        viewBox: `0 0 ${width} ${pixel(height)}`,
        'font-family': font.family,
        'font-size': font.size,
        fill: font.color
      },
      tag('desc', {}, printable(plain(figure.caption))) + tag('rect', {width, height, fill: '#fff'}) +
          textAt(width / 2, 26, layout.title.text, 'middle', {'font-size': layout.title.font.size}) +
          figure.panels.map((_, i) => paintPanel(layout, traces, idOf(i))).join('') +
          tag('g', {transform: `translate(0 ${pixel(height - legend.height - 14)})`}, legend.picture));
}
