// Keeps the keyboard's position when a refresh, a dialog or a notice removes the focused element.

const main = document.querySelector("main");

/** The label and the index of the button group of the page's element that had the focus last. */
let position;

/** Prefers a button with the same label, then one of the same group, and then the page's heading. */
export function restoreFocus() {
  if (position === undefined || document.activeElement !== document.body || document.querySelector("dialog")) return;
  const buttons = [...(listGroups()[position.groupIndex]?.querySelectorAll("button:enabled") ?? [])];
  const target =
    buttons.find((button) => button.textContent === position.label) ?? buttons[0] ?? main.querySelector("h1");
  target?.focus({ preventScroll: true });
}

function listGroups() {
  return [...main.querySelectorAll(".actions")];
}

main.addEventListener("focusin", ({ target }) => {
  position = { label: target.textContent, groupIndex: listGroups().indexOf(target.closest(".actions")) };
});
addEventListener("hashchange", () => (position &&= { groupIndex: -1 }));
addEventListener("pointerdown", () => (position = undefined));
