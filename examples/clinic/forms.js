// Form submission and error messages.

import { NoResponseError } from "./device.js";

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const getForm = (id) => /** @type {HTMLFormElement} */ (getElement(id));

/** @param {unknown} error */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));

/**
 * Shows `error` in the open dialog, or else in the header, which stays on screen.
 * @param {unknown} error
 */
export function showError(error) {
  const alert = document.querySelector("dialog[open] [role=alert]") ?? getElement("error");
  alert.textContent = describeError(error);
}

/**
 * Clears `form`, and opens the dialog around it.
 * @param {HTMLFormElement} form
 */
export function openDialog(form) {
  form.reset();
  form.closest("dialog")?.showModal();
  showError("");
}

/** @param {HTMLFormElement} form */
export function readInput(form) {
  return Object.fromEntries([...new FormData(form)].map(([name, text]) => [name, String(text).trim()]));
}

/** @typedef {{id: string, time: string, summary: string, isReentered?: boolean, isChecked?: boolean}} Submission */

/**
 * Runs `saveInput` when `form` is submitted, and keeps the input after a failure. A retry of the same input gets the
 * same `submission`, because the failed attempt may have taken effect. Other input gets a new one. An attempt without a
 * response keeps its `submission` even if the form is closed, and `form.dataset.recordId` is part of the input.
 * @param {HTMLFormElement} form
 * @param {(submission: Submission, action: string) => Promise<unknown>} saveInput
 */
export function handleSubmit(form, saveInput) {
  const dialog = form.closest("dialog");
  /** @type {Map<string, Submission>} */
  const submissions = new Map();
  /** @type {Map<string, Submission>} */
  const unansweredSubmissions = new Map();
  /** @type {Submission | undefined} */
  let activeSubmission;
  form.onreset = () => submissions.clear();
  form.querySelector(".cancel")?.addEventListener("click", () => dialog?.close());
  form.onsubmit = async (event) => {
    event.preventDefault();
    const action = event.submitter?.getAttribute("value") ?? "";
    const readContent = () => JSON.stringify([form.dataset.recordId, readInput(form), action]);
    const content = readContent();
    const texts = [form.querySelector(".subject")?.textContent, ...Object.values(readInput(form))];
    const summary = texts.filter(Boolean).join(", ");
    const previous = submissions.get(content) ?? unansweredSubmissions.get(content);
    /** @type {Submission} */
    const submission = previous ?? { id: crypto.randomUUID(), time: new Date().toISOString(), summary };
    if (activeSubmission) {
      if (activeSubmission !== submission) showError("Not saved: the previous entry is still being saved. Try again.");
      return;
    }
    activeSubmission = submission;
    if (previous && !submissions.has(content)) submission.isReentered = true;
    submissions.set(content, submission);
    // The form may have been closed, opened again or edited while the request ran.
    const isOnScreen = () => submissions.get(readContent()) === submission && dialog?.open !== false;
    showError("");
    try {
      await saveInput(submission, action);
      unansweredSubmissions.delete(content);
      if (isOnScreen()) {
        form.reset();
        dialog?.close();
      }
      if (submission.isReentered) {
        getElement("error").textContent =
          `Saved once (${summary}): it equals the unanswered entry of ${new Date(submission.time).toLocaleString()}. ` +
          "If it is a separate entry, enter it again.";
      }
      requestRefresh();
    } catch (error) {
      if (error instanceof NoResponseError) unansweredSubmissions.set(content, submission);
      if (isOnScreen()) {
        showError(error);
      } else {
        getElement("error").textContent = `Earlier entry (${summary}): ${describeError(error)}`;
      }
    }
    activeSubmission = undefined;
  };
}

export function requestRefresh() {
  document.dispatchEvent(new Event("refresh"));
}
