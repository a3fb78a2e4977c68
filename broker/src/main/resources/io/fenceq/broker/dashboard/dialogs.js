// Confirmations, and the notice that reports a change.

import { createButton, createElement, createUserText } from "./dom.js";
import { restoreFocus } from "./focus.js";

const NOTICE_MILLIS = 5_000;

let noticeTimer;

/** Shows a modal dialog, which `closeDialogs` or Escape removes. */
export function showDialog(content) {
  const onclose = () => {
    dialog.remove();
    restoreFocus();
  };
  const dialog = createElement("dialog", { onclose }, content);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

export function closeDialogs() {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

/** Passes the form's fields to `onFields` if the operator confirms. */
export function showConfirmation(title, content, submitButton, onFields) {
  const onsubmit = (event) => onFields(Object.fromEntries(new FormData(event.target)));
  return showDialog(
    createElement(
      "form",
      { method: "dialog", onsubmit },
      createElement("h2", title),
      content,
      createElement("div.actions", createButton("Go back", closeDialogs), submitButton),
    ),
  );
}

export function createReasonInput(purpose, value = "") {
  return createElement(
    "label",
    `Reason, for ${purpose}`,
    createElement("input", { name: "reason", value, autocomplete: "off" }),
  );
}

export function showNotice(text, button = "", isFailure = false) {
  const notice = document.getElementById("notice");
  clearTimeout(noticeTimer);
  notice.replaceChildren(createUserText(text), button);
  notice.classList.toggle("failure", isFailure);
  notice.hidden = false;
}

export function showSuccess(text) {
  showNotice(text);
  noticeTimer = setTimeout(hideNotice, NOTICE_MILLIS);
}

export function showFailure(text) {
  showNotice(text, createButton("Dismiss", hideNotice), true);
}

export function hideNotice() {
  const notice = document.getElementById("notice");
  notice.replaceChildren();
  notice.hidden = true;
  restoreFocus();
}

export function formatFailure(failure) {
  return `${failure.code ?? failure.name}: ${failure.message}`;
}
