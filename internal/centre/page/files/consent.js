// A warning in a dialog that the operator has to tick.
import { describe } from "./dom.js";

// describeConsent asks for the tick again whenever subjects changes.
export const describeConsent = (id, subjects, warning, details, label) => subjects.length > 0 && describe("div", { key: `${id} ${subjects}` },
  describe("p", { class: "error" }, warning), details,
  describe("label", { class: "check" }, describe("input", { id, type: "checkbox", required: true, value: subjects.join() }), label));

export const hasConsent = (id, subjects) => !subjects.length || document.querySelector(`#${id}:checked`)?.value === subjects.join();
