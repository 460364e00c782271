// Patient cards.

import { listRecords, NotFoundError, replaceError, sendRequest } from "./device.js";
import { getElement, getForm, handleSubmit, openDialog, readInput } from "./forms.js";
import { describeRecord, ListView } from "./list.js";
import { openPhoto } from "./photos.js";
import { SaveOperation } from "./saves.js";

/** @typedef {import("./device.js").StoredRecord<Partial<Record<string, string>>>} Patient */

const FIELDS = ["name", "born", "village", "note"];

const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
const newForm = getForm("new-patient");
const editForm = getForm("edit-patient");

/**
 * @typedef {object} CardEdit
 * @property {string} id
 * @property {number} version The version that the form showed.
 * @property {Record<string, string>} changes
 * @property {Record<string, string[]>} seenTexts For each field, the texts that the form has shown or sent.
 */

/**
 * The card as the edit form first showed it, and the fields that it has sent since.
 * @type {Omit<CardEdit, "changes"> & {input: Record<string, string>, sentFields: Set<string>}}
 */
let openedCard;

/** @type {(patient: Patient, field: string) => string} */
const getText = ({ value }, field) => String(value[field] ?? "");

/** The start of a generated id, or a whole imported one. @param {string} id */
export const formatCardNumber = (id) => id.replace(/^([\da-f]{8})-[\da-f-]{27}$/, "$1");

/** A date without a time is parsed as midnight in UTC, which is the day before in the west. @param {string} text */
function formatTime(text) {
  const time = new Date(text);
  if (Number.isNaN(time.getTime())) return text;
  const isDate = /^\d{4}-\d\d-\d\d$/.test(text);
  return time.toLocaleString([], { dateStyle: "medium", ...(isDate ? { timeZone: "UTC" } : { timeStyle: "short" }) });
}

/** The details tell namesakes apart. @param {Patient} patient */
function describePatient(patient) {
  const { name, born, village, note, registered } = patient.value;
  const time = registered && formatTime(registered);
  const details = [`Card ${formatCardNumber(patient.id)}`, born && `born ${born}`, village, time && `added ${time}`];
  let label = [name, note].filter(Boolean).join(": ");
  if (name === undefined) {
    label = Object.entries(patient.value)
      .map((member) => member.join(": "))
      .join(", ");
    details.push(`No search finds this card. Import it with the columns ${FIELDS.join(", ")}, in lower case.`);
  }
  return describeRecord(patient, label, details);
}

/**
 * Lists the matches of the search, or else the newest cards first and then those without a registration time.
 * @param {number} limit
 */
async function listPatients(limit) {
  /** @type {(path: string, parameters: Record<string, string>) => ReturnType<typeof listRecords<Patient>>} */
  const runQuery = (path, parameters) => listRecords("patients", path, parameters, limit);
  const prefix = searchInput.value.trim();
  // A restricted role may not define the indexes.
  /** @type {(name: string, parameters: Record<string, string>) => Promise<Awaited<ReturnType<typeof runQuery>> | null>} */
  const queryIndex = (name, parameters) =>
    runQuery(`/indexes/${name}/records`, parameters).catch(replaceError(NotFoundError, null));
  if (prefix) {
    const matches = await queryIndex("patient-names", { prefix });
    if (matches) return matches;
    throw new Error("The search is not set up. Open this app once on a device whose role may write every collection.");
  }
  const newest = await queryIndex("patient-registrations", { order: "descending" });
  if (newest?.hasMore) return newest;
  const all = await runQuery("/records/patients", {});
  if (!newest) return all;
  const items = [...new Map([...newest.items, ...all.items].map((patient) => [patient.id, patient])).values()];
  return { ...all, items: items.slice(0, limit), hasMore: all.hasMore || items.length > limit };
}

/** @param {{id: string, card: object}} request */
async function createCard({ id, card }) {
  await sendRequest("PUT", `/records/patients/${id}`, card, id);
  getElement("added-card").textContent = `Added card ${formatCardNumber(id)}.`;
}

/**
 * Sending only the changed fields merges with edits of other fields. With `read_version`, another device's edit of the
 * same field is listed as a conflict. An edit from this device never is, so the card is first read again, under a lock
 * that the browser's other tabs share.
 * @param {CardEdit} edit
 */
function editCard({ id, version, changes, seenTexts }) {
  const path = `/records/patients/${encodeURIComponent(id)}`;
  return navigator.locks.request(path, async () => {
    /** @type {Patient} */
    const current = await sendRequest("GET", `${path}?include=peers`);
    const unseenFields = Object.keys(changes).filter((field) => !seenTexts[field].includes(getText(current, field)));
    if (unseenFields.length > 0) {
      for (const field of unseenFields) seenTexts[field].push(getText(current, field));
      const texts = unseenFields.map((field) => `${field} ${JSON.stringify(getText(current, field))}`);
      throw new Error(`Not saved: the card now has ${texts.join(", ")}. Save again to replace that.`);
    }
    await sendRequest("PATCH", `${path}?read_version=${version}`, changes);
  });
}

const cardCreation = new SaveOperation("new card", "patients", createCard);
const cardEdit = new SaveOperation("card edit", "patients", editCard);

/** @param {Record<string, string>} changes */
function recordSentChanges(changes) {
  for (const [field, text] of Object.entries(changes)) {
    openedCard.sentFields.add(field);
    openedCard.seenTexts[field].push(text);
  }
}

/** @param {Patient} patient */
function openCard(patient) {
  const { id, version } = patient;
  editForm.dataset.recordId = id;
  openDialog(editForm);
  getElement("edited-card").textContent = describePatient(patient).details;
  for (const field of FIELDS) {
    const text = getText(patient, field);
    // An <input> would drop a line break, and join the words around it.
    editForm[field].value = editForm[field] instanceof HTMLInputElement ? text.replace(/[\r\n]+/g, " ") : text;
  }
  const seenTexts = Object.fromEntries(FIELDS.map((field) => [field, [getText(patient, field)]]));
  openedCard = { id, version: version ?? 0, input: readInput(editForm), seenTexts, sentFields: new Set() };
  // The list lacks the edits that the device has not answered yet.
  for (const { changes } of cardEdit.listRunningRequests().filter((edit) => edit.id === id)) {
    for (const [field, text] of Object.entries(changes)) editForm[field].value = text;
    recordSentChanges(changes);
  }
}

handleSubmit(newForm, async ({ id, time, summary }) => {
  getElement("added-card").textContent = "";
  await cardCreation.saveOnce(summary, { id, card: { ...readInput(newForm), registered: time } });
  searchInput.value = "";
});

// A field that was sent before is sent again even if it has its first text, which the earlier save may have replaced.
handleSubmit(editForm, async ({ summary }) => {
  const { id, version, input, seenTexts, sentFields } = openedCard;
  const entries = Object.entries(readInput(editForm)).filter(
    ([field, text]) => text !== input[field] || sentFields.has(field),
  );
  if (entries.length === 0) return;
  const changes = Object.fromEntries(entries);
  recordSentChanges(changes);
  await cardEdit.saveOnce(summary, { id, version, changes, seenTexts });
});

/** @type {ListView<Patient>} */
export const patientList = new ListView({
  id: "patients",
  loadItems: listPatients,
  describeItem: describePatient,
  actions: { Edit: openCard, Photo: (patient) => openPhoto(patient.id, describePatient(patient).details) },
});

searchInput.oninput = () => patientList.refreshRows();
