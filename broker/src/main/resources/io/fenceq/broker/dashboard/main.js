// Shows the page that the URL's fragment names, and keeps its data current.

import { getToken, setToken } from "./api.js";
import { renderCluster, renderOverview } from "./cluster-pages.js";
import { createElement, createUserText, formatRoute, updateNode } from "./dom.js";
import { renderQueue, renderQueues } from "./queue-pages.js";
import { renderSearch } from "./search-page.js";
import { renderKey, renderTask } from "./task-pages.js";

const REFRESH_MILLIS = 2_000;
const RENDERERS_BY_PAGE = new Map([
  ["", renderOverview],
  ["queues", renderQueues],
  ["queue", renderQueue],
  ["key", renderKey],
  ["task", renderTask],
  ["search", renderSearch],
  ["cluster", renderCluster],
]);

const main = document.querySelector("main");
const loadError = document.getElementById("load-error");
const signOutButton = document.getElementById("sign-out");
const searchForm = document.getElementById("search");
let loadCount = 0;
let refreshTimer;
let shownPage;

/** A refresh that fails keeps the outdated data under the error; a navigation that fails does not. */
async function loadPage(isRefresh) {
  clearTimeout(refreshTimer);
  const loadNumber = ++loadCount;
  const isCurrent = () => loadNumber === loadCount;
  const [page, query] = location.hash.slice("#/".length).split("?");
  const render = RENDERERS_BY_PAGE.get(page) ?? renderOverview;
  for (const link of document.querySelectorAll("header nav a"))
    link.ariaCurrent = link.hash === formatRoute(page) ? "page" : null;
  signOutButton.hidden = getToken() === null;
  main.ariaBusy = String(!isRefresh);

  let content;
  let failure;
  try {
    content = await render({ ...Object.fromEntries(new URLSearchParams(query)), isCurrent });
  } catch (caught) {
    failure = caught;
  }
  if (!isCurrent()) return;
  main.ariaBusy = "false";
  const needsToken = failure?.code === "UNAUTHENTICATED";
  loadError.hidden = failure === undefined || (needsToken && getToken() === null);
  loadError.replaceChildren(createUserText(failure ? `${failure.code ?? failure.name}: ${failure.message}` : ""));
  if (needsToken) showContent("sign-in", createSignInForm());
  else if (content !== undefined || !isRefresh) showContent(page, content);
  // A search reads every shard, so it runs only on request.
  if (!needsToken && page !== "search") scheduleRefresh();
}

function showContent(page, content) {
  const next = createElement("div.page", content);
  if (page === shownPage) updateNode(main.firstChild, next);
  else main.replaceChildren(next);
  shownPage = page;
}

function scheduleRefresh() {
  refreshTimer = setTimeout(() => (document.hidden ? scheduleRefresh() : loadPage(true)), REFRESH_MILLIS);
}

function createSignInForm() {
  const onsubmit = (event) => {
    event.preventDefault();
    setToken(event.target.elements.token.value.trim());
    loadPage(false);
  };
  return createElement(
    "form.card.sign-in",
    { onsubmit },
    createElement("h1", "Sign in"),
    createElement(
      "p.muted",
      'This cluster requires a token from "fenceq token create". The browser keeps it until this tab is closed.',
    ),
    createElement(
      "label",
      "Token",
      createElement("input", {
        type: "password",
        name: "token",
        required: "",
        pattern: " *[!-~]+ *",
        autocomplete: "off",
      }),
    ),
    createElement("button.primary", "Sign in"),
  );
}

searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const route = formatRoute("search", { text: searchForm.elements.text.value });
  if (location.hash === route) loadPage(false);
  else location.hash = route;
});
signOutButton.addEventListener("click", () => {
  setToken(null);
  loadPage(false);
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
  event.preventDefault();
  searchForm.elements.text.select();
});
addEventListener("hashchange", () => loadPage(false));
addEventListener("datachange", () => loadPage(true));
loadPage(false);
