// A patient's photo. It is uploaded in the background, so that no card or stock count waits for it.

import { fetchResponse, NotFoundError, replaceError, sendRequest } from "./device.js";
import { getElement, getForm, openDialog, showError } from "./forms.js";

/** @typedef {{collection: string, id: string, name: string, upload_id: string}} Upload */

const PHOTO_NAME = "photo";
const REFRESH_INTERVAL_MS = 1000;

const form = getForm("patient-photo");
const image = /** @type {HTMLImageElement} */ (getElement("photo"));
const fileInput = /** @type {HTMLInputElement} */ (getElement("photo-file"));
const cancelButton = getElement("cancel-photo");

/** The open card. A result for an earlier one is discarded. @type {{id: string, state?: string, uploadId?: string}} */
let card;

/** @param {string} id */
const formatRecordPath = (id) => `/records/patients/${encodeURIComponent(id)}`;

/** @param {Blob | null} photo */
function showPhoto(photo) {
  URL.revokeObjectURL(image.src);
  image.hidden = photo === null;
  if (photo) image.src = URL.createObjectURL(photo);
}

/** Says who is still uploading a photo, and downloads the current one whenever that has changed. */
async function refreshPhoto() {
  const shown = card;
  const path = formatRecordPath(shown.id);
  /** @type {{items: Upload[]}[]} */
  const [uploads, placeholders] = await Promise.all([
    sendRequest("GET", "/uploads"),
    sendRequest("GET", `${path}/uploads`).catch(() => ({ items: [] })),
  ]);
  /** @param {Upload} upload */
  const isPhoto = ({ collection, id, name }) => collection === "patients" && id === shown.id && name === PHOTO_NAME;
  const uploadId = uploads.items.filter(isPhoto).at(-1)?.upload_id;
  const otherState = placeholders.items.some(isPhoto) ? "Another device is still uploading a photo." : "";
  const state = uploadId ? "This photo is only on this device so far." : otherState;
  if (shown !== card || (state === shown.state && uploadId === shown.uploadId)) return;
  getElement("photo-state").textContent = state;
  cancelButton.hidden = uploadId === undefined;
  shown.uploadId = uploadId;
  const response = await fetchResponse("GET", `${path}/attachments/${PHOTO_NAME}`).catch(
    replaceError(NotFoundError, null),
  );
  const photo = (await response?.blob()) ?? null;
  if (shown !== card) return;
  shown.state = state;
  showPhoto(photo);
  getElement("photo-state").textContent = state || (photo ? "Saved." : "No photo.");
}

/** @param {typeof card} shown */
async function repeatRefresh(shown) {
  if (shown !== card || !form.closest("dialog")?.open) return;
  await refreshPhoto().catch(showError);
  setTimeout(repeatRefresh, REFRESH_INTERVAL_MS, shown);
}

/**
 * @param {string} id
 * @param {string} details
 */
export function openPhoto(id, details) {
  card = { id };
  openDialog(form);
  getElement("photo-card").textContent = details;
  getElement("photo-state").textContent = "";
  cancelButton.hidden = true;
  showPhoto(null);
  repeatRefresh(card);
}

fileInput.onchange = async () => {
  const [file, shown] = [fileInput.files?.[0], card];
  if (!file) return;
  showError("");
  const path = `${formatRecordPath(shown.id)}/attachments/${PHOTO_NAME}?background=true`;
  await sendRequest("PUT", path, file).catch(showError);
  fileInput.value = "";
  shown.state = undefined;
};

cancelButton.onclick = () => sendRequest("DELETE", `/uploads/${card.uploadId}`).catch(showError);
form.querySelector(".cancel")?.addEventListener("click", () => form.closest("dialog")?.close());
