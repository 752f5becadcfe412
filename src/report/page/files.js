// Makes the report's figures into files, where browser.js shows them in a page. Texts and tables are left
// out. A part of the report is here the `path` of its folder.
//
// Several engines run this script. All go through the menus that hold other menus, and each takes its share
// of the other menus' options. So that memory stays small, nextFile() draws one option at a time.
const OUTER_MENUS = ['scenario', 'against'];
const FILE_PIXELS = 600, WIDE_FILE_PIXELS = 1100;
const files = [], paths = new Set();
let tasks = [], found = [], isOwn;

const add = parent => parent;
const addTable = () => {};
const addFolded = (parent, text, isOpen, fill) => fill(parent);

// There is no font to ask. This is about Helvetica's, and errs on the wide side.
const widthOf = (text, size) => size *
    (0.57 * text.length - 0.27 * (text.match(/[ijltf.,:; ()’/]/g)?.length ?? 0) +
     0.2 * (text.match(/[A-Zmw]/g)?.length ?? 0));

// Users' names may differ only in what a file's name leaves out.
function freshPath(parent, name) {
  let path = parent.path + name;
  for (let number = 2; paths.has(path); ++number) path = `${parent.path}${name}.${number}`;
  paths.add(path);
  return path;
}

// `folderOf` gives an option's folder within the parent's: '' for that itself, or null to leave the option
// out.
function addChoice(parent, id, text, options, fill, folderOf) {
  options.forEach((_, index) => {
    const folder = folderOf(index), isShared = !parent.isOwn && OUTER_MENUS.includes(id);
    if (folder === null) return;
    const path = folder ? freshPath(parent, folder) + '/' : parent.path;
    if (isShared || parent.isOwn || isOwn()) found.push(() => fill({path, isOwn: !isShared}, index));
  });
}

function showFigure(parent, figure) {
  const path = freshPath(parent, figure.fileName);
  files.push(
      `${path}.svg\n${svgOf(figure, figure.panels.length > 1 ? WIDE_FILE_PIXELS : FILE_PIXELS)}`,
      `${path}.csv\n${csvOf(figure.panels, () => true)}`);
}

function takeShare(share, shares) {
  restoreNatives();
  let turn = 0;
  isOwn = () => turn++ % shares === share;
  tasks = [() => addReport({path: ''}, JSON.parse(dataText))];
}

// Its path, a line end and its content, as UTF-8. Nothing once all are made.
function nextFile() {
  while (!files.length && tasks.length) {
    found = [];
    tasks.pop()();
    found.reverse().forEach(
        task => tasks.push(task));  // a scenario's parts must come before the next scenario
  }
  return files.length ? new TextEncoder().encode(files.pop()) : undefined;
}
