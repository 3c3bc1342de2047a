// Refreshes the status page in place, and marks it as stale while the coordinator does not answer.
"use strict";

const REFRESH_INTERVAL_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 5000;

// It precedes the body, so that no refresh replaces it.
const notice = document.body.insertAdjacentElement("beforebegin", document.createElement("aside"));
notice.setAttribute("role", "status");
let updateTime = document.querySelector(".totals") ? new Date() : null;

// Changes only the nodes that differ, which keeps the scroll position and the selection.
function patchNode(node, source) {
  if (node.nodeName !== source.nodeName) {
    node.replaceWith(source.cloneNode(true));
  } else if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
  } else if (!node.isEqualNode(source)) {
    for (const name of node.getAttributeNames()) {
      if (!source.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of source.attributes) node.setAttribute(name, value);
    while (node.childNodes.length > source.childNodes.length) node.lastChild.remove();
    source.childNodes.forEach((child, index) =>
      index < node.childNodes.length
        ? patchNode(node.childNodes[index], child)
        : node.append(child.cloneNode(true)));
  }
}

// "failure" is the reason why the last refresh failed, or empty.
function showNotice(failure) {
  const time = updateTime ? `Updated at ${updateTime.toLocaleString()}.` : "";
  document.documentElement.classList.toggle("stale", failure !== "");
  notice.textContent = failure ? `Stale: ${failure}. Retrying. ${time}` : time;
}

async function refreshPage() {
  try {
    // A relative URL would inherit a user name and password, which fetch refuses.
    const response = await fetch(location.origin + location.pathname, {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (response.ok) {
      // The style changes with the coordinator's version.
      for (const selector of ["style", "body"]) {
        patchNode(document.querySelector(selector), page.querySelector(selector));
      }
      updateTime = new Date();
      showNotice("");
    } else {
      const reason = (page.querySelector(".error") ?? page.body).textContent.trim();
      showNotice(`HTTP ${response.status}, ${reason}`);
    }
  } catch {
    showNotice("the coordinator does not answer");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

showNotice(updateTime ? "" : "no status has arrived");
setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
