// Builds the page. Strings only ever become text nodes or attribute values; nothing is parsed as HTML.

import { formatQuery } from "./api.js";

/** Creates an element from "tag.class.class", optional attributes, and children. False and null children are skipped. */
export function createElement(selector, ...content) {
  const [tag, ...classNames] = selector.split(".");
  return fillElement(document.createElement(tag), classNames, content);
}

export function createSvgElement(selector, ...content) {
  const [tag, ...classNames] = selector.split(".");
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), classNames, content);
}

function fillElement(element, classNames, content) {
  const attributes = content[0]?.constructor === Object ? content.shift() : {};
  for (const className of classNames) element.classList.add(className);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (value !== false) element.setAttribute(name, value);
  }
  element.append(...content.flat(Infinity).filter((child) => child !== false && (child ?? null) !== null));
  return element;
}

/**
 * Makes `current` equal to `next`, and keeps the nodes that match, with their focus and selection. They also keep
 * their typed text, unless `resetsInputs` is true and it differs by more than surrounding spaces.
 */
export function updateNode(current, next, resetsInputs) {
  if (!current.cloneNode(false).isEqualNode(next.cloneNode(false))) {
    current.replaceWith(next);
    return;
  }
  for (const name of ["onclick", "oninput", "onsubmit", "onpointermove", "onpointerleave"]) {
    if (name in current) current[name] = next[name];
  }
  if (resetsInputs && current instanceof HTMLInputElement && current.value.trim() !== next.value)
    current.value = next.value;
  const currentChildren = [...current.childNodes];
  const nextChildren = [...next.childNodes];
  nextChildren.forEach((child, index) =>
    index < currentChildren.length ? updateNode(currentChildren[index], child, resetsInputs) : current.append(child),
  );
  currentChildren.slice(nextChildren.length).forEach((child) => child.remove());
}

export function formatRoute(page, parameters = {}) {
  return `#/${page}${formatQuery(parameters)}`;
}

export function createLink(page, parameters, ...content) {
  return createElement("a", { href: formatRoute(page, parameters) }, content);
}

/** Shows invisible characters as escapes, and isolates the text's direction from its surroundings. */
export function createUserText(text) {
  const visibleText = text.replace(
    /(?![\n\t])[\p{Cc}\p{Cf}]/gu,
    (character) => `\\u{${character.codePointAt(0).toString(16)}}`,
  );
  return createElement("bdi", visibleText);
}

export function createBadge(state) {
  return createElement("span.badge", { "data-state": state }, formatConstant(state));
}

export function createButton(label, onclick, variant = "plain") {
  return createElement(`button.${variant}`, { type: "button", onclick }, label);
}

export function createHeading(kind, title, ...actions) {
  return createElement(
    "div.heading",
    createElement("div", createElement("p.muted", kind), createElement("h1", { tabindex: -1 }, title)),
    createElement("div.actions", actions),
  );
}

export function createWarning(...content) {
  return createElement("section.card.warning.alarm", content);
}

export function createCard(title, ...content) {
  return createElement("section.card", createElement("h2", title), content);
}

/** A column is {title, render(item), isNumeric, isLabelled}. Where rows are stacked, the last two show the title. */
export function createTable(columns, items, emptyText) {
  if (items.length === 0) return createElement("p.empty", emptyText);
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      columns.map((column) =>
        createElement(
          column.isNumeric ? `${tag}.number` : tag,
          { "data-label": Boolean(column.isNumeric || column.isLabelled) && column.title },
          getContent(column),
        ),
      ),
    );
  return createElement(
    "div.scroll",
    createElement(
      "table",
      createElement(
        "thead",
        createRow("th", (column) => column.title),
      ),
      createElement(
        "tbody",
        items.map((item) => createRow("td", (column) => column.render(item))),
      ),
    ),
  );
}

export function createDescriptionList(valuesByName) {
  const entries = Object.entries(valuesByName).filter(([, value]) => value);
  return createElement(
    "dl",
    entries.map(([name, value]) => createElement("div", createElement("dt", name), createElement("dd", value))),
  );
}

/**
 * Links to the first, previous and next page of a listing. The API pages only forward, so the route's parameter
 * `trailName` holds the tokens of all pages up to the shown one.
 */
export function createPager(page, parameters, nextPageToken, trailName = "pages") {
  const tokens = parameters[trailName]?.split(" ") ?? [];
  const createPageLink = (trail, text) => createLink(page, { ...parameters, [trailName]: trail.join(" ") }, text);
  return (
    (tokens.length > 0 || Boolean(nextPageToken)) &&
    createElement(
      "div.pager",
      createElement("span.muted", `Page ${tokens.length + 1}`),
      tokens.length > 1 && createPageLink([], "First page"),
      tokens.length > 0 && createPageLink(tokens.slice(0, -1), "Previous page"),
      Boolean(nextPageToken) && createPageLink([...tokens, nextPageToken], "Next page"),
    )
  );
}

/** Returns the token of the shown page, from the route parameter of `createPager`. */
export function getPageToken(trail = "") {
  return trail.split(" ").at(-1);
}

/** Returns `emptyListingText` only for the first page: a later one can be empty although the listing is not. */
export function getEmptyPageText(trail, emptyListingText) {
  return trail ? "The list now ends before this page. Go to the previous page." : emptyListingText;
}

export function formatEntries(valuesByName) {
  return Object.entries(valuesByName)
    .map((entry) => entry.join("="))
    .join("\n");
}

export function formatConstant(name) {
  return name === "deadLettered" ? "dead-lettered" : name.replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
}

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

export function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

export function formatTaskCount(count, adjective = "") {
  return `${formatCount(count)} ${adjective && `${adjective} `}${count === 1 ? "task" : "tasks"}`;
}

export function formatDuration(millis) {
  if (millis < 1_000) return `${Number(Math.max(0, millis).toPrecision(millis < 10 ? 2 : 3))} ms`;
  const [unit, unitMillis] = [
    ["d", 86_400_000],
    ["h", 3_600_000],
    ["min", 60_000],
    ["s", 1_000],
  ].find(([, size]) => millis >= size);
  const count = millis / unitMillis;
  return `${Number(count.toFixed(count < 10 ? 1 : 0))} ${unit}`;
}

export function formatTime(millis) {
  return `${new Date(millis).toISOString().replace("T", " ").slice(0, -1)} UTC`;
}
