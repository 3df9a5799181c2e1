// Strings from the cluster reach the document only through these functions, so they are never markup.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

// Changes only what differs, so that the selection, the focus and the scroll position survive an update.
function updateChildren(parent, sources) {
  sources.forEach((source, index) => {
    // A row with a key keeps its element when rows are inserted or removed before it.
    const key = source.dataset?.key;
    const keptRow = key && [...parent.childNodes].slice(index).find((row) => row.dataset?.key === key);
    if (key && !keptRow) return parent.insertBefore(source, parent.childNodes[index] ?? null);
    while (keptRow && parent.childNodes[index] !== keptRow) parent.childNodes[index].remove();
    const node = parent.childNodes[index];
    if (!node) return parent.append(source);
    if (node.isEqualNode(source)) return;
    if (!node.cloneNode().isEqualNode(source.cloneNode())) return node.replaceWith(source);
    updateChildren(node, [...source.childNodes]);
  });
  while (parent.childNodes.length > sources.length) parent.lastChild.remove();
}

export function setContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createElement("div", "", ...children).childNodes]);
}

export function setRows(id, rows, emptyText) {
  setContent(id, ...(rows.length > 0 || !emptyText ? rows : [createElement("li", "empty", emptyText)]));
}
