// Lays out the report, with each run's own part.
const runsOf = ({groups}) => groups.flatMap(({runs}, group) => runs.map(run => ({...run, group})));
const OPEN_CLASSES = 6, OPEN_GROUPS = 24;

const addAudit = (parent, rows) =>
    addTable(parent, ['Promise', 'Verdict', 'Detail'], rows.map(row => [row.promise, row.verdict, row.detail]));

function addRuns(main, {scenarios, missing}) {
  const runs = (scenarios ?? [data])
                   .flatMap(
                       scenario => runsOf(scenario).map(
                           run => ({
                             ...run,
                             label: joined([scenarios && scenario.name, scenario.groups[run.group].label])
                           })));
  add(main, 'h2', 'Runs');
  const statusOf = ({audit, summary}) => audit.some(row => row.verdict === 'BROKEN') ? 'BROKEN' :
      summary.status === 'running'                                                   ? 'partial' :
                                                                                       summary.status;
  const sound = runs.filter(run => statusOf(run) === 'complete').length;
  const flowsOf =
      ({finished, total, endless}) => [(total || !endless) && `${count(finished)} of ${count(total)}`,
                                       endless && `${count(endless)} without an end`]
                                          .filter(Boolean)
                                          .join(', and ');
  const rows = runs.map(
      ({label, folder, summary}, i) =>
          [label,
           folder,
           statusOf(runs[i]),
           rounded(summary.virtual_ns / 1e6),
           rounded(summary.wall_s),
           count(summary.packets.sent),
           count(summary.packets.dropped),
           summary.flows ? flowsOf(summary.flows) : '',
           percent(summary.flows?.offered_load),
           percent(summary.flows?.carried_load),
  ]);
  for (const {folder, status} of missing)
    rows.push(['', folder, status || 'not begun', ...Array(7).fill('')]);
  addFolded(
      main, `${sound} of ${rows.length} complete and audited`, rows.length <= 8 || sound < rows.length,
      details => addTable(
          details,
          [
            'Group', 'Folder', 'Status', 'Virtual ms', 'Wall s', 'Packets', 'Dropped', 'Flows finished',
            'Load offered', 'Carried'
          ],
          rows));
  for (const {folder, summary, series_warnings} of runs) {
    if (summary.status === 'running') {
      const flows = summary.flows?.partial ?
          `, and the flows that started up to ${rounded(summary.flows.partial_to_ns / 1e6)} ms` :
          '';
      add(main, 'p',
          `Partial: ${folder} has not ended. Its figures show the first ${
              rounded(summary.virtual_ns / 1e6)} ms${flows}.`);
    }
    if (['aborted', 'detached'].includes(summary.status))
      add(main, 'p',
          `${folder} is ${summary.status}, so it is in no figure of flows’ or jobs’ times. ` +
              'The other figures mark it.');
    [...summary.warnings, ...series_warnings].forEach(
        warning => add(main, 'p', `Warning for ${folder}: ${warning}`));
  }
  const bare = runs.filter(run => !run.has_network);
  if (bare.length) {
    const others = bare.length > 1 ? ` and ${count(bare.length - 1)} more` : '';
    add(main, 'p',
        `Warning for ${bare[0].folder}${others}: committed/ cannot be read, so the figures lack the tiers, ` +
            'a flow’s queues, and the measured ports and receivers that got nothing.');
  }
  for (const {folder, reason, audit, warnings} of missing) {
    warnings.forEach(warning => add(main, 'p', `Warning for ${folder}: ${warning}`));
    if (reason) add(main, 'p', `${folder} has no results: ${reason}`);
    if (audit.length) addAudit(main, audit.filter(row => row.verdict === 'BROKEN'));
  }
}

// Of each group, the run whose seed most groups have.
function runsToCompare() {
  const tally = new Map(), chosen = [];
  runs.forEach(({seed, group}) => tally.set(seed, (tally.get(seed) ?? new Set()).add(group)));
  const seeds = Array.from(tally.keys());
  const order = (a, b) => tally.get(b).size - tally.get(a).size || seeds.indexOf(a) - seeds.indexOf(b);
  for (const run of runs) {
    if (!chosen[run.group] || order(run.seed, chosen[run.group].seed) < 0) chosen[run.group] = run;
  }
  return chosen.filter(hasTimeFigures);
}

function addTimeSection(parent) {
  const firsts = runsToCompare(), seeds = distinct(firsts.map(run => run.seed));
  if (!firsts.length) return;
  add(parent, 'h2', 'Over time');
  if (runs.length > firsts.length) {
    add(parent, 'p',
        `One run of each group, with seed ${seeds.join(' or ')}.` +
            ' The others are at the end of the page.');
  }
  const fill = section => {
    const usual = titleEnding;
    if (seeds.length > 1) titleEnding += ' (unlike seeds)';
    addOverTime(section, firsts);
    titleEnding = usual;
  };
  if (firsts.length <= OPEN_GROUPS)
    fill(parent);
  else
    addFolded(parent, `Figures of ${count(firsts.length)} groups`, false, fill);
}

// Goodput is measured for its own sake. A few ports are often watched beside a study of flows.
function addComparisons(parent) {
  const isAboutTime = runs.some(run => run.goodput || run.series.length);
  if (isAboutTime) addTimeSection(parent);
  if (data.jobs.length) {
    add(parent, 'h2', 'Jobs');
    addJobs(parent);
  }
  data.classes.forEach((flowClass, i) => {
    add(parent, 'h2', `Flows: ${flowClass.name}`);
    if (i < OPEN_CLASSES)
      addFlowClass(parent, flowClass);
    else
      addFolded(parent, 'Figures', false, details => addFlowClass(details, flowClass));
  });
  if (!isAboutTime) addTimeSection(parent);
}

function addPlaces(grid, title, caption, {group}, places, column = 'packets', axisTitle = 'Packets', scale = 1) {
  if (places.length === 0) return null;
  const traces = distinct(places.flatMap(place => Object.keys(place.counts))).map(label => {
    const place = places.map(({name}) => name), y = places.map(({counts}) => counts[label] ?? 0);
    return {type: 'bar', label, x: place.map(plain), y: y.map(value => value / scale), numbers: {place, [column]: y}};
  });
  return addFigure(
      grid, title, caption, [{title: data.groups[group].label, traces}],
      {barmode: 'stack', xaxis: {type: 'category'}, yaxis: {title: axisTitle}, hasLegendBeside: true});
}

function addTiers(grid, {group, tiers}) {
  for (const column of TIER_COLUMNS.filter(key => tiers.some(({counts}) => counts[key]))) {
    const tier = tiers.map(({name}) => name), values = tiers.map(({counts}) => counts[column]);
    const {name, axisTitle, scale} = describe(column), y = values.map(value => value / scale);
    addFigure(
        grid, `${name} in each tier`, 'Over the whole run, at every port and NIC.', [{
          title: data.groups[group].label,
          traces: [{type: 'bar', label: column, x: tier, y, numbers: {tier, [column]: values}}]
        }],
        {
          xaxis: {type: 'category'},
          yaxis: linearAxis({title: axisTitle, exponentformat: 'SI'}, y),
          showlegend: false
        });
  }
}

function addDilation(grid, {group, epochs, summary}) {
  const trace = (label, rows, key, style) => {
    const x = rows.map(row => row.epoch), y = rows.map(row => row[key]);
    const text =
        rows.map(row => `until ${rounded(row.end_ns / 1e6)} ms; slowest partition ${row.slowest_partition}`);
    return {label, x, y, text, numbers: {epoch: x, dilation: y}, ...style};
  };
  const traces = distinct(epochs.map(row => row.limited_by))
                     .map(
                         cause => trace(
                             `limited by ${cause}`, epochs.filter(row => row.limited_by === cause),
                             'dilation', {type: 'bar', textposition: 'none'}));
  if (epochs.some(row => row.target))
    traces.push(trace('target', epochs, 'target', {mode: 'lines', line: {shape: 'hvh'}}));
  if (traces.length === 0) return null;
  const notes =
      summary.recovered_in_epochs.map(x => ({x, y: 1, yref: 'paper', text: 'recovery', ax: 0, ay: -14}));
  return addFigure(
      grid, 'Dilation by epoch', 'Wall time over virtual time.', [{title: data.groups[group].label, traces}],
      {
        barmode: 'overlay',
        notes,
        xaxis: {title: 'Epoch', dtick: Math.ceil(epochs.length / 10)},
        yaxis: {title: 'Dilation'},
      });
}

function addRun(section, index) {
  const run = runs[index];
  if (runs.length > 1) addOverTime(section, [run]);
  const grid = addGrid(section);
  addPlaces(grid, 'Where packets were dropped', 'The places with the most.', run, run.drops);
  const span =
      run.has_mark_totals ? 'over the whole run' : 'but only in the intervals that ports.csv has for each';
  addPlaces(
      grid, 'Where packets were marked or trimmed', `The measured ports with the most, ${span}.`, run,
      run.marks);
  addPlaces(
      grid, 'Which hosts were paused', 'The NICs that PFC held longest, over the whole run.', run,
      run.paused_hosts, 'paused_ns', 'Paused time, µs', 1e3);
  addTiers(grid, run);
  addDilation(grid, run);
  if (run.drops.length === 0) add(section, 'p', 'No packet was dropped.');
  if (run.queues.length === 0)
    add(section, 'p', 'No port was measured: the experiment\'s "measure" section adds queues and marks.');
  if (run.story) addStory(section, run);
  add(section, 'h3', 'Audit');
  if (run.summary.status === 'running')
    return void add(section, 'p', 'The run is audited once it has ended.');
  add(section, 'p', `The run is ${run.summary.status}: ${run.summary.reason}`);
  addAudit(section, run.audit);
}

// The load, or where colours would run out any other amount.
function usualPanelKey(groups, keys) {
  const isAmount = key => groups[0].parts.some(part => part.key === key && part.amount !== null);
  return keys.find(key => key.endsWith('.load')) ??
      (groups.length > COLOURS.length ? keys.find(isAmount) : undefined);
}

function addScenario(parent, scenario) {
  data = scenario;
  runs = runsOf(data);
  const keys = Object.keys(data.differences);
  if (keys.length) {
    addFolded(
        parent, 'All the settings that differ', false,
        details => addTable(
            details, ['Setting', ...data.groups.map(group => group.label)],
            keys.map(key => [key, ...data.differences[key]])));
  }
  addTrends(parent, data.groups);
  const panelKeys = data.groups[0].parts.length > 1 ? data.groups[0].parts.map(part => part.key) : [];
  const panelChoices = distinct([usualPanelKey(data.groups, panelKeys), undefined, ...panelKeys]);
  panelKey = panelChoices[0];
  addChoice(
      parent, 'panels', 'A panel for each',
      panelChoices.map(key => key ?? 'nothing: all in one'), (section, index) => {
        panelKey = panelChoices[index];
        addComparisons(section);
      }, index => index ? null : '');
  add(parent, 'h2', 'One run: the fabric, the clock and the audit');
  addChoice(
      parent, 'run', 'Run', runs.map(run => run.folder), addRun,
      index => runs.length > 1 ? 'runs/' + fileNameOf(folderNameOf(runs[index])) : 'run');
}

// The scenarios side by side: each is one value of a setting, together with what only some of them vary.
function acrossScenarios(scenarios) {
  const isCommon = ({key}) => scenarios.every(({groups}) => groups[0].parts.some(part => part.key === key));
  return scenarios.flatMap(
      ({name, groups}) =>
          groups
              .map(({parts, means, gaps, yardstick}) => {
                const own = parts.filter(part => !isCommon(part));
                const text =
                    joined([name, ...own.map(part => part.amount === null ? part.text : part.value)]);
                return {
                  parts: [{key: 'scenario', text, amount: null}, ...parts.filter(isCommon)],
                  means,
                  gaps,
                  yardstick,
                  order: own[0]?.amount ?? 0
                };
              })
              .sort((a, b) => a.order - b.order));
}

function addReport(main, report) {
  const {scenarios} = report;
  data = scenarios?.[0] ?? report;
  addRuns(main, report);
  if (!scenarios) return addScenario(main, report);
  add(main, 'h2', 'Scenarios');
  const names = scenarios.map(({name}) => name || 'no scenario');
  const completionRules = scenarios.flatMap(runsOf).map(run => run.summary.flows?.completion).filter(Boolean);
  if (distinct(completionRules).length < 2) names.push('all side by side');
  return addChoice(main, 'scenario', 'Scenario', names, (section, index) => {
    titleEnding = index < scenarios.length ? ` (${names[index]})` : '';
    if (index < scenarios.length)
      addScenario(section, scenarios[index]);
    else
      addTrends(section, acrossScenarios(scenarios));
  }, index => fileNameOf(names[index]));
}
