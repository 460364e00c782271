// Form submission and error messages.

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

/**
 * Runs `saveInput` once for each filling of `form`, and keeps the input after a failure.
 * @param {HTMLFormElement} form
 * @param {(inputId: string, action: string) => Promise<unknown>} saveInput `inputId` is unchanged in a retry.
 */
export function handleSubmit(form, saveInput) {
  const dialog = form.closest("dialog");
  let inputId = crypto.randomUUID();
  let isSaving = false;
  form.onreset = () => {
    inputId = crypto.randomUUID();
  };
  form.querySelector(".cancel")?.addEventListener("click", () => dialog?.close());
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (isSaving) return;
    isSaving = true;
    showError("");
    try {
      await saveInput(inputId, event.submitter?.getAttribute("value") ?? "");
      form.reset();
      dialog?.close();
      requestRefresh();
    } catch (error) {
      showError(error);
    }
    isSaving = false;
  };
}

export function requestRefresh() {
  document.dispatchEvent(new Event("refresh"));
}
