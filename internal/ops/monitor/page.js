// Updates the page periodically. The server escapes all text; this script composes no HTML. Nodes are
// modified in place, because focus, selection, scroll positions and open details belong to them.

const refreshIntervalMilliseconds = 2000;
const requestTimeoutMilliseconds = 10000;

/** @returns {Promise<Document>} a new copy of this page */
async function fetchPage() {
  // A URL that is resolved against the document would repeat its credentials, which fetch refuses.
  const url = location.origin + location.pathname;
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!response.ok || page.querySelector("main") === null) {
    throw new Error(`HTTP status ${response.status}`);
  }
  return page;
}

/**
 * Replaces only the characters that differ, so that a selection of the others remains.
 * @param {CharacterData} node
 * @param {string} text
 */
function updateText(node, text) {
  const maxLength = Math.min(node.length, text.length);
  let prefixLength = 0;
  let suffixLength = 0;
  while (prefixLength < maxLength && node.data[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < maxLength && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

/**
 * @param {Element} target
 * @param {Element} source
 */
function updateAttributes(target, source) {
  for (const name of target.getAttributeNames()) {
    if (name !== "open" && !source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
}

/**
 * Matches children by ID, and otherwise by position. The server never reorders the elements with an ID.
 * @param {Element} target
 * @param {Element} source
 */
function updateChildren(target, source) {
  const ids = new Set(Array.from(source.children, (child) => child.id));
  for (const child of Array.from(target.children)) {
    if (child.id && !ids.has(child.id)) child.remove();
  }
  const children = Array.from(source.childNodes);
  for (const [index, child] of children.entries()) {
    const current = target.childNodes[index] ?? null;
    if (current?.nodeName !== child.nodeName || current.id !== child.id) {
      target.insertBefore(child, current);
    } else if (current instanceof Element) {
      updateAttributes(current, child);
      updateChildren(current, child);
    } else if (current.data !== child.data) {
      updateText(current, child.data);
    }
  }
  while (target.childNodes.length > children.length) target.lastChild.remove();
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const banner = /** @type {HTMLElement} */ (document.getElementById("refresh-error"));
  try {
    if (document.hidden) {
      document.title = "leasekv";
    } else {
      const page = await fetchPage();
      updateChildren(document.querySelector("main"), page.querySelector("main"));
      document.title = page.title;
      banner.hidden = true;
    }
  } catch (error) {
    document.title = "leasekv: out of date";
    banner.textContent = `This page is out of date: ${error}`;
    banner.hidden = false;
  }
  setTimeout(refreshPage, refreshIntervalMilliseconds);
}

setTimeout(refreshPage, refreshIntervalMilliseconds);
