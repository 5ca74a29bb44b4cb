// Replaces the page's content periodically. The server escapes all text; this script composes no HTML.

const refreshIntervalMilliseconds = 2000;
const requestTimeoutMilliseconds = 10000;

/** @returns {Promise<Element>} the main element of a new copy of this page */
async function fetchContent() {
  // A URL that is resolved against the document would repeat its credentials, which fetch refuses.
  const url = location.origin + location.pathname;
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  const content = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
  if (!response.ok || content === null) {
    throw new Error(`HTTP status ${response.status}`);
  }
  return content;
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const banner = /** @type {HTMLElement} */ (document.getElementById("refresh-error"));
  try {
    if (!document.hidden) {
      const content = await fetchContent();
      document.querySelector("main")?.replaceWith(content);
      banner.hidden = true;
    }
  } catch (error) {
    banner.textContent = `This page is out of date: ${error}`;
    banner.hidden = false;
  }
  setTimeout(refreshPage, refreshIntervalMilliseconds);
}

setTimeout(refreshPage, refreshIntervalMilliseconds);
