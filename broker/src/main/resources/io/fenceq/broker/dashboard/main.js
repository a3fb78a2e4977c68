// Shows the page that the URL's fragment names, and keeps its data current.

import { getBrokerTime, getToken, setToken } from "./api.js";
import { isRepairRunning, reportInterruptedRepair } from "./bulk-repair.js";
import { renderCluster, renderOverview } from "./cluster-pages.js";
import { closeDialogs, formatFailure, hideNotice, showFailure } from "./dialogs.js";
import { createBadge, createElement, createUserText, formatRoute, formatTime, updateNode } from "./dom.js";
import { restoreFocus } from "./focus.js";
import { renderGroup } from "./group-page.js";
import { renderQueue, renderQueues } from "./queue-pages.js";
import { coversAllQueues, loadPermissions } from "./scope.js";
import { renderSearch } from "./search-page.js";
import { renderKey, renderTask } from "./task-pages.js";

const REFRESH_MILLIS = 2_000;
/** Longer than a refresh that waits for a silent broker. */
const STALE_MILLIS = 8_000;
const RETRYABLE_CODES = ["OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN"];
const RENDERERS_BY_PAGE = new Map([
  ["", renderOverview],
  ["queues", renderQueues],
  ["queue", renderQueue],
  ["group", renderGroup],
  ["key", renderKey],
  ["task", renderTask],
  ["search", renderSearch],
  ["cluster", renderCluster],
]);

const main = document.querySelector("main");
const loadError = document.getElementById("load-error");
const signOutButton = document.getElementById("sign-out");
const clusterLink = document.querySelector('header nav a[href="#/cluster"]');
const searchForm = document.getElementById("search");
let loadCount = 0;
let refreshTimer;
let staleTimer;
let shownPage;
let shownRoute;
let loadedAtMillis;

/** A refresh that fails or stalls keeps the data, marked as stale; a navigation that fails does not. */
async function loadPage(isRefresh) {
  clearTimeout(refreshTimer);
  const loadNumber = ++loadCount;
  const isCurrent = () => loadNumber === loadCount;
  const route = location.hash;
  const [page, query] = route.slice("#/".length).split("?");
  const render = RENDERERS_BY_PAGE.get(page) ?? renderOverview;
  for (const link of document.querySelectorAll("header nav a"))
    link.ariaCurrent = link.hash === formatRoute(page === "queue" ? "queues" : page) ? "page" : null;
  signOutButton.hidden = getToken() === null;
  if (!isRefresh) leavePage();

  let content;
  let failure;
  try {
    await loadPermissions();
    clusterLink.hidden = !coversAllQueues();
    content = await render(Object.fromEntries(new URLSearchParams(query)), isCurrent);
  } catch (caught) {
    failure = caught;
  }
  if (!isCurrent()) return;
  clearTimeout(staleTimer);
  main.ariaBusy = "false";
  if (failure?.code === "UNAUTHENTICATED") {
    closeDialogs();
    showContent("sign-in", createSignInForm());
    if (getToken() !== null) showLoadError(formatFailure(failure));
    return;
  }
  if (failure === undefined) {
    // If the route has changed again, the inputs hold newer text than `content`.
    showContent(page, content, route !== shownRoute && route === location.hash);
    shownRoute = route;
    loadedAtMillis = getBrokerTime();
  } else if (loadedAtMillis === undefined) {
    showContent(page, []);
    showLoadError(formatFailure(failure));
  } else {
    markStale(formatFailure(failure));
  }
  // A search reads every shard, so it is repeated only after a retryable failure.
  if (page === "search" && !RETRYABLE_CODES.includes(failure?.code)) return;
  scheduleRefresh();
  if (failure === undefined) staleTimer = setTimeout(() => markStale("No refresh has succeeded since."), STALE_MILLIS);
}

/** The previous page stays visible until the next has loaded, but nothing on it can be confirmed. */
function leavePage() {
  clearTimeout(staleTimer);
  loadedAtMillis = undefined;
  main.ariaBusy = "true";
  closeDialogs();
  disableActions();
}

function markStale(reason) {
  main.classList.add("stale");
  for (const badge of main.querySelectorAll(".health .badge")) badge.replaceWith(createBadge("unknown"));
  disableActions();
  showLoadError(`Stale: all data on this page is from ${formatTime(loadedAtMillis)}. ${reason}`);
}

function disableActions() {
  for (const button of main.querySelectorAll("button[type=button]")) button.disabled = true;
}

function showLoadError(text) {
  loadError.replaceChildren(createUserText(text));
  loadError.hidden = false;
}

function showContent(page, content, resetsInputs = false) {
  const next = createElement("div.page", content);
  if (page === shownPage) updateNode(main.firstChild, next, resetsInputs);
  else main.replaceChildren(next);
  shownPage = page;
  main.classList.remove("stale");
  loadError.hidden = true;
  restoreFocus();
}

/** The pages and the day of a key's finished tasks change only the last section. */
function scrollAfterNavigation({ oldURL, newURL }) {
  const [oldRoute, newRoute] = [oldURL, newURL].map((url) => url.replace(/&(day|historyPages)=[^&]*/g, ""));
  if (oldRoute !== newRoute) scrollTo(0, 0);
}

function scheduleRefresh() {
  refreshTimer = setTimeout(() => (document.hidden ? scheduleRefresh() : loadPage(true)), REFRESH_MILLIS);
}

/** Ends the previous token's requests, and removes what its user has entered or been told. */
function changeSession(token) {
  setToken(token);
  hideNotice();
  searchForm.reset();
  loadPage(false);
}

function createSignInForm() {
  const onsubmit = (event) => {
    event.preventDefault();
    changeSession(event.target.elements.token.value.trim());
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
  const wasRepairRunning = isRepairRunning();
  history.replaceState(null, "", formatRoute(""));
  showContent("sign-in", createSignInForm());
  changeSession(null);
  if (wasRepairRunning) showFailure("Signing out stopped a repair, which may be partly applied.");
});
addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input, textarea")) return;
  event.preventDefault();
  searchForm.elements.text.select();
});
addEventListener("hashchange", scrollAfterNavigation);
addEventListener("hashchange", () => loadPage(false));
addEventListener("datachange", () => loadPage(true));
reportInterruptedRepair();
loadPage(false);
