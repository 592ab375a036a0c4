import { describe, describeButton, getElement, render, showMessage } from "./dom.js";

const countdownIntervalMs = 250;
const dialog = getElement("confirmation");
let isBusy = false;
let countdownTimer;

const closeDialog = () => isBusy || dialog.close();

// askConfirmation runs action when the user confirms, never twice at a time, and shows its error in the
// dialog. describeBody is called again and again, for countdowns. Enter confirms only from a field of the body.
export function askConfirmation({ title, describeBody, confirmLabel, action }) {
  let errorText = "";
  // The second click of a double click may be one that opened this dialog.
  const ignoreSecondClick = (event) => { if (event.detail > 1) event.preventDefault(); };
  const renderDialog = () => render(dialog, describe("form", { onsubmit: confirm },
    describe("h2", { id: "confirmation-title" }, title),
    document.body.classList.contains("stale") && describe("p", { class: "banner" }, getElement("connection").textContent),
    describe("div", null, describeBody()),
    describe("p", { class: "error", role: "alert" }, errorText),
    describe("p", { class: "row" },
      describeButton("Back", closeDialog, { id: "back", "aria-disabled": String(isBusy) }),
      describe("button", { id: "confirm", class: "primary", "aria-disabled": String(isBusy), onclick: ignoreSecondClick }, isBusy ? "Waiting…" : confirmLabel))));
  async function confirm(event) {
    event.preventDefault();
    if (isBusy) return;
    [isBusy, errorText] = [true, ""];
    renderDialog();
    try {
      const afterClose = await action();
      dialog.close();
      afterClose?.();
    } catch (error) {
      errorText = error.message;
      if (!dialog.open) showMessage(errorText, true);
    }
    isBusy = false;
    renderDialog();
  }
  if (dialog.open || isBusy) return;
  dialog.replaceChildren();
  renderDialog();
  clearInterval(countdownTimer);
  countdownTimer = setInterval(() => dialog.open && renderDialog(), countdownIntervalMs);
  dialog.showModal();
  dialog.querySelector("input, select, #back").focus();
}

export function installEscapeKey() {
  document.onkeydown = (event) => {
    if (event.key !== "Escape") return;
    if (!dialog.open) return showMessage("");
    event.preventDefault();
    closeDialog();
  };
}
